# After a revocation, Java could not read `ca.pem`

**Found by** a model tester. The JDK's `CertificateFactory` takes every PEM block for a certificate, and throws at a revocation list.

**Fix.** `sheaf certs` also writes `grpc-ca.crt`, which is `ca.pem` without the lists, and the manual gives gRPC callers that file.

**Not chosen.** Moving the lists out of `ca.pem`: running servers would admit revoked certificates again. So Java still cannot read `ca.pem` itself.

**Test.** `CertificatesTest.GrpcCallersGetTheAuthorityWithNoList`.
