# An old disk outvoted a witness

**Found by** a model tester of the known limits. With etcd erased, a witness on an old disk and one that had missed version 2 made a majority. The next publish was version 2 again.

**Cause.** Paxos assumes that an acceptor never forgets. A restored disk keeps its identity, so only etcd made up for it. The simulation left that pair of faults out.

**Fix.** If etcd is seen to lack a catalog that is in force, proof also needs a report from the node of every witness. A wiped or foreign one counts, since it hides nothing, but has no vote. One that cannot read its record, or is refused with a newer catalog, does not count.
This holds for an erased etcd and for a backup that some node is ahead of. It outlasts a change of leader, since etcd gets no catalog until there is proof.

**What failed.** The rule at first also refused `recover --next-version` after a restore that had left one node out. That command is an administrator's word that the disks went back, so it now needs only a majority.
Of the first 400 new seeds, one failed: the new fault struck before two spares had ever run, so blank nodes filled every seat and founded a second cluster. That gave way, but a node kept its unpublished copy,
which it cannot tell from a published one. Nothing can tell such nodes from a new cluster, so the fault now waits until every node has stored a version.

**Test.** `Rebuild.WithEtcdErasedAnOldDiskAndAStaleNodeDoNotOutvoteAnAbsentWitness`, `NorDoTheyWithABackupOfEtcdThatIsOlderThanBoth`, `NorAWitnessThatIsUpAndCannotShowWhatItKnows`, and the simulation's seeds from 2,000,000.
`AVersionThatOnlyAnAbsentNodeKnowsToBePublishedIsPublishedAgainAsItWas` now takes away a node that is no witness.
The three new tests failed in a build with the fixes taken out. At first no seed did, so the fault now picks half of the witnesses, and 11 of 150 fail without the rule.

**Cost.** With etcd lost, one dead witness stops publishing until its loss is accepted. Lookups and repairs go on.

**What is left.** If etcd and one disk go back to the same moment, and the witnesses that know better are away, the leader sees exactly what it sees when nothing was published since. It could refuse only by
awaiting every witness at every election, so that one dead node would stop publishing. The same holds if every witness that had a save has lost it.
`test_unseen_restores.py` shows it, and is expected to fail.

**Since.** The rules of a [cold start](../cold-starts.md) have replaced this, and close what was left. The tests are in `ColdStart` and `test_unseen_restores.py`.
