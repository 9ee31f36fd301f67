# A refused gRPC lookup made the leader refuse other models' deltas

**Found by** a model tester, with a caller that still had another cluster's floor and said so in `cluster`.

**Cause.** The router reported the number as one that a reader had seen, which the leader takes for evidence of a restore, and compared `cluster` only later.
It reported any `exact_version` too, though nobody need have seen that.

**Fix.** [The comparison comes first](../judging-open-calls.md), and only a floor of this cluster is reported. A snapshot's number is thus no longer evidence of a restore.

**Tests.** `GrpcServiceTest.AnotherClustersNumberIsRefusedBeforeItHasAnyEffect` and `OnlyAFloorCountsAsAVersionThatTheCallerHasSeen`.
