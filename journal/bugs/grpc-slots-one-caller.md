# One gRPC caller's waiting lookups shut the others out

Found by a model tester of unproven leads. Each call held one of 256 threads, so 300 patient lookups of a silent shard got every other caller refused.
A waiting lookup now holds only its bytes.

[Serving gRPC through Sheaf's own door](../one-door-for-grpc.md) has the shared cause and the fix.

**Tests.** `GrpcServiceTest.WaitingLookupsKeepNoOtherCallerOut`.
