# A wiped replica joined a history that had been given up

**Found by** a model tester of the operator's tools. After a restore, a node of the abandoned history was left running. With the controllers down, a replica restarted with an empty disk, took that node's catalog, and then refused the true one for good.

**Cause.** Of the offers for one founding, an empty node kept the last. And a node that knew its history to be given up still handed out its catalog.

**Fix.** It keeps the best offer, by [the order of two histories](stray-disk-silences-restored-nodes.md). A node that a leader has refused, or that has seen the cluster go on without it, gives peers no catalog.

**Test.** `TwoHistoriesTest.AWipedNodeJoinsTheOneWithHigherNumbersWhicheverSeedAnswersLast`.
