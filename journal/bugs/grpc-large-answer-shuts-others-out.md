# One large gRPC answer got every other caller refused

Found by a model tester of [the new gRPC server](../one-door-for-grpc.md), which had caused it. While a legal answer of 280 MB crossed a slow link, other callers'
lookups of 1 MB got `RESOURCE_EXHAUSTED`. A burst of 100 such lookups on one channel also lost 9, which the old server had served.

**Cause.** The limits were copied from Sheaf's own port: 256 MiB for all callers, and 64 MiB for a connection. There a large lookup is many small calls. Here one
answer is one message of up to 512 MiB, which could use the whole budget.

**Fix.** A connection may hold 256 MiB, and the port 1 GiB. Two with the largest answers could still fill it, until [each had to leave room](stalled-callers.md).

**Test.** `Holdings.TwoConnectionsWithTheLargestAnswersLeaveRoomForAThird`, and `GrpcServiceTest.UnreadRepliesAreBoundedAndCostOnlyTheirCaller`.
