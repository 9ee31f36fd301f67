# gRPC calls that waited their turn on a slow link were reset

**Found by** a model tester who attacked [the rule for open calls](../judging-open-calls.md), which caused it: 281 of 1,000 calls at 1 MB/s. It was never released.

**Cause.** Each call had to move within 10 s. I had reasoned that nghttp2 serves them in turn, and not that a round of 1,000 frames can take longer.

**Fix.** While calls that had to wait are moving, the others are only waiting their turn, unless pings show that they are unread. A health check never waits, so it excuses nobody.

**Test.** `GrpcServiceTest.AnAnswerThatWaitsItsTurnOnASlowLinkIsNotReset`.
