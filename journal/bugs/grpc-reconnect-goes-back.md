# A gRPC caller that names no floor can go back when it reconnects

**Open.** Found by a model that read [how connections end](../ending-grpc-connections.md).

**Cause.** A caller that always sends `min_version` 0 is kept in order only by its connection. After another router starts, it is asked to reconnect, and can land on one that is cut off. That answer is older, and marked.

**Attempt.** A connection was not asked to reconnect while its caller sent 0 after it had been answered. Added routers then got nothing from such a caller: `grpc-new-router-idle` failed. It was taken back.
It also closed only one door, since a connection ends whenever its router restarts, and `round_robin` uses several at once.

No router can close the others. The first call on a new connection is byte for byte a new caller's, who is owed a marked answer from a last survivor. The caller must send its floor, as the manual says.

**Test.** `GrpcServiceTest.KnownGapACallerThatNamesNoFloorGoesBackWhenItReconnects`.
