# A spare for a dead seed makes a new cluster refuse its first publish

**Found by** a model tester. Before the first publish a seed died, the leader restarted, and a spare was added. The publish said that the seed may have a catalog.

**Cause.** The [guard on founding](blank-nodes-found-second-cluster.md) awaits any seed that a live node lists and has not heard, unless this leader has seen it empty. The spare can never hear it.

**Open, because no rule in the leader can fix it safely.** These two histories end alike.

| Step | A new cluster | A cluster with rows |
|---|---|---|
| 1 | Nodes A and B see seed S empty. | The same, and etcd is backed up. |
| 2 | S dies. | A and B are cut off. S and two other nodes take the seats, and version 1 is confirmed. |
| 3 | The leader restarts. | Those three go down, etcd is restored from the backup, and A and B are reconnected. |
| 4 | An empty spare starts, with S among its seeds. | The same. |

The leader finds the same keys in etcd, and gets the same reports. To publish in the first history is to confirm a second version 1 in the other, where the spare's report is all that prevents it.

| Option | Verdict |
|---|---|
| Let A's or B's sighting excuse the seed | Tried. The seed is no longer awaited, and the second test below founds a second cluster. |
| Record the sighting in etcd | The backup has it too. |
| Accept only recent sightings | The second history can be as quick as the first. |
| Have `cluster add` leave stopped nodes out of the spare's seeds | The same trade, and the spare would lack that seed in every later loss of etcd. |

Only the operator knows which history it is, and the refusal says how to tell the cluster: start the seed, take it out of `seeds`, or give it up with `sheaf recover`.

**Tests.** `NewCluster.KnownGapASpareThatJoinsAfterASeedDiedMakesTheNextLeaderAwaitIt` pins the refusal, and `Recovery.SparesThatSawASeedEmptyLongAgoDoNotExcuseItForOtherNodes` what it protects.

**Since closed** [by design](../founding-on-request.md). Only `sheaf init` founds a cluster, and no seed is awaited.
