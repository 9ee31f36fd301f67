# A replaced node came back and deleted a shard's last copy

**Found by** a model tester of moves and restores. Three empty replicas were asking for the copy at that moment.

**Cause.** It had been released while it was away, and nothing took that back.

**Fix.** [The gate before deletion](../a-gate-before-deletion.md).

**Test.** `NodeDiskTest.ANodeThatWasReleasedWhileAwayRefillsReplicasThatLostTheirDisks`.

**Cost.** See there.
