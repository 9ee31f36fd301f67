# A new model took a plan that its nodes could not rebuild

**Found by** a model tester. On nodes sized by `sheaf plan`, day 2's model got three lanes and 1.75 times the memory, and day 3's got `no_space`.

**Cause.** Only a plan that was guessed without traffic was checked against the nodes' memory.

**Fix.** So is every plan with a free lane count that takes more memory than the alternative, in a rebalance too, and `status` advises no such rebalance.

**Test.** `NewModelTest.GetsNoLanesThatItsNodesCouldNotRebuildAndNobodyAdvisesThem`.

**Cost.** Tight nodes keep a plan with more calls, until someone passes `--lanes`.
