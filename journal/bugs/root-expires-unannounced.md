# A root that ended before its intermediate gave no warning, and ended nothing

**Found** from a model tester's lead. gRPC callers and etcd go on up to the root, and would stop when it expired. Sheaf's own connections went on, against the manual.

**Cause.** Sheaf's chains end at the authority that signed the certificate, and so did the expiry gauges.

**First attempt.** Only the gauges followed the chain, and the manual was changed to match, since ending connections would stop clusters that work. A second reader
pointed out that this mended a promise by making it smaller.

**Fix.** A process's own certificate ends with the chain, as far as its files show it. Among renewals the longest-lived counts. Gauges, warnings, readiness and connections all use that one time.

**Cost.** A process that has only an expired certificate of its root no longer starts. A root that is in none of the files is unknown.

**Tests.** `SecurityTest.ACertificateEndsWithTheRootAboveItsAuthority` and `NoProcessStartsUnderARootThatHasExpired`.
