# A rollout through draining nodes erased a shard once their successors were dead

**Found by** a model tester. Two replicas were drained, and both successors died before they had the rows. The three old nodes were then replaced with empty disks, each was ready within 2 s, and no disk had the shard.
It was a race, which a node lost if it reported that it lacked the copy before its fetch began. `cb1553f8` has it too.

**Cause.** [The earlier fix](roll-through-draining-nodes-loses-shard.md) kept an emptied node only while a successor was filling, and a dead one is not.

**Fix.** [The rule that replaced it](roll-through-hosts-loses-shard.md) asks nothing about successors. That file has its cost.

**Test.** `Handover.AnEmptiedDrainingNodeStaysAHolder…`, whose successor is also silent, and `ASeatedNodeThatReturnsWithNoRoom…`, whose replica is dead for good.
