# A refused gRPC lookup made the leader refuse other models' deltas

**Found by** a model tester, with a caller that still had another cluster's floor and said so in `cluster`.

**Cause.** The router reported the number as one that a reader had seen, which the leader takes for evidence of a restore, and compared `cluster` only later.

**Fix.** [The comparison comes first](../judging-open-calls.md), and only this cluster's numbers are reported.

**Undone.** I also stopped reporting `exact_version`, which may be mistyped. An older test rightly demands it: a snapshot's number can be the only sign of a restore, and a needless `--base` is the lesser harm.

**Test.** `GrpcServiceTest.AnotherClustersNumberIsRefusedBeforeItHasAnyEffect`.
