# A compressed gRPC request was unpacked whole

Found by a model tester of outside sources. One MiB of gzip from a caller with no right to read became 1 GiB before any limit applied. Rights now come
first, and unpacking stops at the limit.

[Serving gRPC through Sheaf's own door](../one-door-for-grpc.md) has the shared cause and the fix.

**Tests.** `GrpcWire.UnpackingStopsAtTheLimitAndNeedsTheWholeStream` and `test_compressed_requests_are_unpacked_up_to_the_limit`.
