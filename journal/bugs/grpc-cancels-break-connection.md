# A gRPC caller that cancelled often lost its connection

Found by a model tester of [the new gRPC server](../one-door-for-grpc.md), which had caused it. After every 1,000 cancelled calls the connection ended,
and a tenth of the calls that were not cancelled failed. Hedges and missed deadlines are cancels, so this took only the manual's own advice.

**Cause.** nghttp2 guards against floods of resets by default: a burst of 1,000, then 33 a second. The default had gone unnoticed. The failures
themselves came from [the abrupt close](grpc-stop-cuts-replies.md).

**Fix.** That guard is off. A cancelled lookup stays charged to its connection until it ends, which bounds what a flood can cost.

**Test.** `GrpcServiceTest.ACallerMayCancelAsOftenAsItLikes`.
