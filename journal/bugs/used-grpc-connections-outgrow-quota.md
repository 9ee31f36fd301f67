# A gRPC connection that had been used took five times its quota's memory

**Found by** a model tester: 337 KiB each after 1,100 calls, where the quota allows for 64.

**Cause and fix.** nghttp2 keeps closed streams for its tree of priorities, unless it is told not to. [The rule](../judging-open-calls.md) says why priorities stay on.

**Test.** `GrpcServiceTest.AConnectionKeepsNothingOfItsPastCalls`. It reads glibc's heap, so it shows nothing under the sanitizers.
