# A new leader failed a rollback during a handover

**Found by** a model tester. Three whole replicas were up, and it said "1 durable replicas".

**Cause.** Only the leader that had unseated a replica still counted it.

**Fix.** Any holder of the base counts. See [Holders pass from version to version](../inherited-holders.md).

**Test.** `Durability.ANewLeaderCountsOutgoingReplicasThatAreNotDraining`.
