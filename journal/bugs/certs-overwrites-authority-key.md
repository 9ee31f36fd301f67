# `sheaf certs` overwrote the authority's key

**Found by** a model tester, who deleted `*.pem` to renew a whole set. The running cluster's authority could then neither sign nor revoke.

**Cause.** An authority was taken to be absent if its certificate was.

**Fix.** A `ca.key` without its `ca.pem` is refused, for etcd's authority too. The certificate cannot be made again from the key, since its name was random, but every server has a copy.

**Test.** `CertificatesTest.AnAuthoritysKeyIsNeverOverwritten`.
