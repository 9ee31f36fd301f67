# A restore still heard some spares, and refused nodes that it needed

**Found by** a model tester of the fix for [a spare with no snapshot](newer-spare-undoes-restore.md), in three ways.

| Case | Result | Cause |
|---|---|---|
| A model was dropped after the snapshots, and a newer spare started first | The restored nodes deleted the model's rows | Only a later *version* made a node suspect. |
| etcd was empty, and the spare had a parked copy | The restored version was retired | Any copy passed for a seat. |
| Every node had been replaced since etcd's snapshot | All were refused for ever, and `status` called them down | Seats were judged by etcd's catalog alone. |

**Fix.** Any later catalog makes a node suspect. Unless the leader's catalog seats it, the leader asks for the node's own. With an empty etcd, it hears the first node that has a seat there. `status` and `recover` name refused
nodes, and the way on: an empty etcd. Hearing the nodes of the third case at once [lost rows](successors-undo-restore.md), and was undone. Suspecting every later catalog [blocked some restores](later-spares-block-restore.md).

**Wrong guess.** That the leader could ask without refusing. The node would have had 200 ms in which to pass its catalog to its peers, so a refused node now answers the request at once.

**Cost.** With an empty etcd, each node is refused for one round trip. A spare whose snapshot has later versions or seats than every seated node's ends up as another history.

**What is left.** If no live node has a seat in both catalogs, the restore waits, and must be repeated with an empty etcd. A node of an earlier release is judged by its copies.

**Tests.** `RestoreEvidence.NorDoesOneThatKnowsOnlyOfADrop`, `NorDoesOneThatParksACopy`, `KnownGapNodesThatReplacedAllInEtcdsSnapshotAreHeardOnlyOnceItIsEmpty` and `KnownGapARestoreWaitsIfTheOnlyNodeThatKeptItsSeatIsDead`.

**Since closed** [by design](../a-restore-makes-a-new-cluster.md). A restore makes a new cluster, which refuses whatever was not stamped for it.
