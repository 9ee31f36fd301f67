# A router's stop reset the gRPC answers that it had begun

Found by a model tester of [the new gRPC server](../one-door-for-grpc.md), which had caused it. On a link of 400 Mbit/s, 22 of 40 answers that were under
way at SIGTERM failed. Plain loopback hid it.

**Cause.** The socket was closed once the last byte was in the kernel. The caller's next window update drew a TCP reset, which discarded the rest.

**Fix.** The router shuts down its sending side, and reads and discards until the caller closes.

**Test.** `GrpcServiceTest.AConnectionThatEndsIsNotResetByTheCallersLastFrames`.
