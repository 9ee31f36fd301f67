# A rolling restart lost a part that was being written again

**Found by** a model tester. Each node was ready at once, the part ended normally, and the commit failed.

**Cause.** An unfinished attempt at a part was taken for dead if another had finished. But the one that was opened last counts.

**Fix.** Rows carry their attempt's ticket. An attempt is dead only if the catalog has the part from a later one, which is the leader's own rule.
The order in which rows arrive would need no new field, but is not the order of opening. And an attempt that has finished on the nodes may die before it tells the leader.

**Cost.** Earlier publishers and rebalances send no ticket, so a restarted node awaits their dead attempts until the draft ends.

**Test.** `NodeReadyTest.AnUnfinishedAttemptIsAwaitedUntilTheCatalogHasOneThatWasOpenedLater`.
