# Old shards deleted the rows of a new shard that was lost

**Found by** a model tester. A shard was added and lost at once. The old replicas then deleted the retired version, and 502 of 1,000 rows were on no disk.

**Cause.** The deletion gate asked only for the shard with the same number, and the nodes of a dropped shard asked nobody. The simulation's checker had copied that rule.

**Fix.** If the plan or a table's placement has changed, or the copy's origin is unknown, the gate asks for every shard. It asks one holder of each at a time.
A copy that it keeps gives up its memory to any draft, since that may be the rebuild which makes up for the loss.

**Cost.** After a rebalance a node calls one node of each shard, and keeps its old files while any shard is away.

**Tests.** `NodeDiskTest.AfterAChangeOfPlanARetiredCopyStaysUntilEveryNewShardExistsButMakesRoomForADraft`, and `Checker::CheckRetirement` in the simulation.
