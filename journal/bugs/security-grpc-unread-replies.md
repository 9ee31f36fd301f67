# A stalled gRPC caller made a router hold gigabytes

Found by a model tester of the guards. A caller sent 24 lookups of 51 MB and was paused. The router kept each reply twice, 2.4 GB in all, outside
every budget. Replies are now charged, and a stalled caller is dropped.

[Serving gRPC through Sheaf's own door](../one-door-for-grpc.md) has the shared cause and the fix.

**Tests.** `GrpcServiceTest.UnreadRepliesAreBoundedAndCostOnlyTheirCaller` and `ACallerThatStallsInARequestOrAReplyLosesItsConnection`.
