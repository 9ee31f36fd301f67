# `cluster add` failed after 120 s if a new cluster's seed took no connections

**Found by** a model tester of [the fix](new-cluster-awaits-stopped-seed.md) that caused it. The spare had joined and taken its seat, but the command blamed it.

**Cause.** The command waited for the spare to hear every seed that reported to the leader, even one that nobody could call.

**Fix.** It does not wait for a seed that fails the leader's own calls. The guard on founding is unchanged, and there is no cost.

**Test.** `NewCluster.ExpectsNobodyToHearAnUnreachedSeed`.
