# gRPC metadata with a space at one end failed the call

Found by a model tester of [the new gRPC server](../one-door-for-grpc.md), which had caused it. nghttp2 resets a stream with such a header, as HTTP/2's newest
edition asks, but gRPC's libraries send them. That check is now off.

**Test.** `TestCaller` sends one with every call. Without the fix, `GrpcServiceTest.ACallThatIsNotOneGetsAnError` gets no outcome.
