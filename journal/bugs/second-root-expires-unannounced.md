# A second root locked its callers out with no warning

**Found by** a model tester who attacked [the fix that made it do so](expired-root-still-admits.md). **Cause.** Only the servers knew that end, and their gauge covered only their own chain.

**Fix.** A gauge and an alert for the next end of any trusted authority. Folding it into the server's own gauge would have named the wrong certificate.

**Also seen.** A renewal that begins in the very second in which the old root ends fails a few lookups, since the files are read once a second. Renewals should overlap.

**Tests.** `SecondRootTest.ItsEndIsExported`, and `alerts_test.yml`.
