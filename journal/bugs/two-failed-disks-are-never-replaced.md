# Two replicas with dead disks were never replaced

**Found by** a model tester. The disks of two replicas gave `EIO`, and their processes ran on. Three free spares stayed empty, every publish failed, and the loss of the third machine lost the shard.

**Cause.** A replica lost its seat for its disk only beside two sound ones, since a spare's disk would be full too. That reason holds for full disks, but was applied to failing ones.
And a node reports a published copy as held from its memory, so no third copy was parked either.

**Fix.** After `replace_after_s`, a failing disk counts as a silent node does: it loses its seat, and its copies are parked elsewhere. The node can still send them.
No other holder is released while a replica's disk is failing, which the tester had not tried.

**Not chosen.** Having the node report its copies as failed. Readers and repairs would lose rows that it can still give.

**Cost.** With no spare, a drain waits until the failing replica is mended, as it does for a silent one.

**Tests.** `FailedDisks.*`.
