# Frozen nodes whose loss was accepted woke and vouched for each other

**Found by** a model tester who attacked [the argument that nothing more could be done](../histories-that-look-alike.md). Our own expected failure froze two nodes, so that the command could not reach them. Restarted, the same two marked their answers.

**Cause.** We had taken this for a run that looks harmless, but their own clocks show the pause.

**Fix.** A witness whose rounds have stood still for 5 s counts as restarted. Doing so at every lapse of a lease was rejected: with no leader and one dead witness, any brief cut would then mark all answers for good.

**Test.** `NodeLeaseTest.WitnessesThatWereFrozenVouchOnlyOnceTheyHaveHeardFromAll`.
