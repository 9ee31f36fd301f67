# A node that took a seat after the snapshots undid a restore

**Found by** a model tester of [an earlier fix](restore-misjudges-nodes.md), which caused it.

**How it showed.** etcd and three nodes were restored, after all three had been drained onto new nodes. One new node started first. Its version was served, and the restored nodes deleted their rows.

**Cause.** The leader heard a node whose catalog had no seated node in common with its own, taking etcd's snapshot for older than the nodes'. A node that was left out of the restore looks just the same.

**Fix.** The guess is deleted. In both cases the node waits, and `status` and `recover` give the way on.

**Rejected, untried.** Hearing such nodes once most have reported, once the command is repeated, or if the old nodes were forgotten. Each still loses the rows if the restored nodes are slow to start.

**Cost.** If every node was replaced between etcd's snapshot and the nodes', the restore must be repeated with an empty etcd.

**What is left.** With an empty etcd, the first node that has a seat in its own catalog is believed, even if it was not restored.

**Tests.** `RestoreEvidence.NorDoThoseThatHaveTakenEverySeatSince`. `KnownGapNodesThatReplacedAllInEtcdsSnapshotAreHeardOnlyOnceItIsEmpty` pins the cost, and `KnownGapWithAnEmptyEtcdASeatedNodeThatHasNoSnapshotUndoesARestore` what is left.

**Since closed** [by design](../a-restore-makes-a-new-cluster.md). A restore makes a new cluster, which refuses whatever was not stamped for it.
