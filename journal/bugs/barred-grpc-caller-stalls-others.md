# A barred caller stopped a gRPC thread with compressed requests

**Found by** a model tester. 251 of another caller's 295 lookups missed a deadline of 1 s. `ListModels` also answered a caller whose limit was 0.

**Cause and fix.** One turn inflated up to 256 MB, and the limit came after that. See [the rule](../judging-open-calls.md).

**Tests.** `GrpcServiceTest.ABarredCallerIsRefusedAtItsHeaders` and `RequestsThatUnpackToMebibytesTakeATurnOfTheLoopEach`.
