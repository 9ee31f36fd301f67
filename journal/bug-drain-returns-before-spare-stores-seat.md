# A drain returned before the spare's disk said that it was a holder

**Found by** a model tester. Everything was killed half a second after a quick drain, and only the spare came back. It had every row, but its view named the three dead nodes, so lookups failed.

**Cause.** Nodes stored a change of seats lazily, after 3 s. The leader released the old holder once the replicas knew the catalog, stored or not.

**Fix.** Nodes store a change of seats at once, and the leader waits until the node that took the seat has. If its disk fails meanwhile, the drain names it.

**Rejected.** Waiting until every replica has stored the newest catalog. Each lazy write would delay a drain, and an old replica's full disk would stop it.

**Cost.** When a seat moves, each node's write of the catalog comes sooner, and a drain waits for one of them.

**What is left.** A new leader does not know which seats have just moved. The spare's write would have to outlast both its copying and the election. `Drain.KnownGapANewLeaderDoesNotWaitForThat` pins it.

**Tests.** `NodeTest.StoresAtOnceThatItHasBecomeAHolder` and `Drain.WaitsUntilTheSuccessorHasStoredItsSeat`.
