# A name in Latin-1 and a stalled log hung a gRPC thread

**Found by** a model tester. Protobuf writes to standard error about each string that is not UTF-8, past the log's queue.

**Fix.** The gRPC service holds Protobuf's `LogSilencer`, for every method. The caller still hears that its request is invalid, and fatal errors are still written.

**Test.** `GrpcServiceTest.ANameThatIsNotUtf8IsRefusedWithoutAWriteToStandardError`.
