# A refused gRPC request cost a router a gigabyte

Found by a model tester of the guards. A request of 800 MB was buffered whole before the limit of 16 MiB applied, and 16 MB of empty tables were
parsed into 1.1 GB, before the rights were looked at. The same two requests now cost 1 and 23 MiB.

[Serving gRPC through Sheaf's own door](../one-door-for-grpc.md) has the shared cause and the fix.

**Tests.** `GrpcServiceTest.ARequestAboveTheLimitIsRefusedByItsFirstFiveBytes` and `GrpcWire.ARequestOfManyEmptyFieldsIsRefusedBeforeItIsParsed`.
