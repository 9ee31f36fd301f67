# A drain returned before the spare's disk said that it was a holder

**Found by** a model tester. Everything was killed half a second after a quick drain, and only the spare came back. It had every row, but its view named the three dead nodes, so lookups failed.

**Cause.** Nodes stored a change of seats lazily, after 3 s. The leader released the old holder once the replicas knew the catalog, stored or not.

**Fix.** Nodes store a change of seats at once, and the leader waits until the node that took the seat has. If its disk fails meanwhile, the drain names it.
At first only the leader that had moved the seat waited. On real processes, with the spare's write held up, the next leader released the old holder. So each heartbeat now says whether the node's own seat is yet to be stored.

**Rejected.** Waiting until every replica has stored the newest catalog. Each lazy write would delay a drain, and an old replica's full disk would stop it.

**Cost.** When a seat moves, each node's write of the catalog comes sooner, and a drain waits for one of them. A heartbeat has one more field.

**What is left.** A spare of an earlier release does not say so, and a new leader does not wait for it. `Drain.KnownGapOnlyTheLeader…` pins that.

**Tests.** `NodeTest.StoresAtOnceThatItHasBecomeAHolder`, `NodeDiskTest.ANodeSaysThatItHasYetToStoreItsSeat`, `Drain.WaitsUntilTheSuccessorHasStoredItsSeat` and `ANewLeaderWaitsForThatToo`.

**Since.** What was left for upgrades needed a server of `6ff5b9c`, and those are [now refused](../level-four.md).
