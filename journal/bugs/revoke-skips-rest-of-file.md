# `certs --revoke` revoked only a file's first certificate

**Found by** a model tester, who joined a stolen machine's certificates into one file. The same tester saw that after two revocations `openssl verify -crl_check` took the first certificate again.

**Causes.** Only the first PEM block was read. And each revocation appended a list of only its own numbers, while OpenSSL reads one list for each authority.

**Fix.** All of a file's certificates are revoked, but for bundled authorities, or none is. The authority's lists are replaced by one that has all their entries.
Appending a whole list would not do, since lists of the same second cannot be told apart.

**Tests.** `CertificatesTest.EveryCertificateInAFileIsRevoked`, `AFileWithAForeignOrDamagedCertificateRevokesNothing` and `AnAuthorityHasOneListAndOtherAuthoritiesKeepTheirs`.
