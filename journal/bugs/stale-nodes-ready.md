# Two stale nodes were ready on each other's word

**Found by** a model that listed the known limits. Both had missed a version, and both answered `/ready` with 200.

**Cause.** Any peer of the same cluster bore out a catalog.

**Fix.** Without a leader's word, a node needs that of most witnesses, or of all their nodes. A majority of its own shard would not do, since seats can move without it. Its replies to readers [came to need the same](cut-off-together.md).

**Test.** `NodeDiskTest.TwoNodesAreReadyWithoutALeaderOnlyOnTheWordOfMostWitnesses`.

**Cost.** Without a leader, each node calls up to nine witnesses every 4 s, and now every second. With most witnesses down as well, no node is ready, though all still serve.

**On the way.** Asking only for a majority of the witnesses' disks left a cluster unready for good once two of three were wiped, which `RecoveryTest` caught.
