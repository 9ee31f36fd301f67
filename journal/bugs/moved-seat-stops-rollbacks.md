# One dead replica stopped rollbacks while the leader moved a seat

**Found by** a model tester. The leader was moving a sound replica's seat to a third zone when another replica died. Two complete replicas
were live, yet a rollback failed after 10 s.

**Cause, fix and cost.** As in [bug-undrain-stops-rollbacks.md](undrain-stops-rollbacks.md): only a drained replica counted after losing its seat.

**Test.** `Durability.AReplicaCountsWhileTheLeaderMovesItsSeatToAnotherZone`.
