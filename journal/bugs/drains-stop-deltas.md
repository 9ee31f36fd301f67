# Two drains stopped deltas, with every node up

**Found by** a model tester of the operator's tools. While the spares copied, a delta failed for want of two replicas. So it did with one
drain and one dead replica.

**Cause.** A drain moves the seat at once, and only seats counted towards the two durable copies.

**Fix.** A draining holder counts too, since it keeps its copies until the shard's replicas all have theirs. It does not if it shares a
machine with one of them, as when a disk is replaced in place.

**Test.** `Publication.ADrainingReplicaCountsUntilItsSpareHasTheRowsUnlessTheyShareAMachine`.

**Cost.** None.
