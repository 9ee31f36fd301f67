# Adding a second root's chain cut off gRPC callers

**Found by** a model tester who attacked [the fix that caused it](grpc-serves-expired-bundled-intermediate.md).

**Cause.** Any later certificate with the same name and key counted as a renewal, so routers showed one that led to a root which their callers lacked.

**Fix.** What is shown must keep its issuer. **Test.** `ShownChainTest.StaysUnderItsRootAndItsEndIsExported`.
