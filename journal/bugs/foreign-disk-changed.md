# Another cluster's disk was changed

**Found by** a model that read the node's code. The simulation had seen the probe, and excused it.

**How it showed.** If the disk's catalog could not be read, the node probed the disk at once, and after 10 s stored this cluster's catalog over it.
In a cluster with no name, a node that knew the disk to be foreign went on probing and compacting it.

**Cause.** Waiting stood in for knowing whose disk it was, and each part that writes had to remember to hold back.

**Fix.** The folder is read-only, in one place, while it may be foreign. With an unread catalog, it takes the witness record or a copy of a version that the
cluster made to end that. The node still loads and serves meanwhile. Overwriting an unread catalog on the cluster's own disk stays: a leader with proof has sent a newer or equal one.

**Left.** With no cluster name and the same addresses, a node tends the disk until the leader's first answer. If etcd is lost too, the leader may try that cluster, and its witness then stores a higher ballot: nothing yet says which cluster is the right one.
Waiting for a leader would keep a cluster's own nodes from repairing without one. `test_a_node_with_no_cluster_name_writes_nothing_to_an_earlier_clusters_disk` is expected to fail.

**Tests.** `NodeDiskTest.AnotherClustersDiskIsNotChangedWhicheverOfItsRecordsCannotBeRead`, `RecoveryTest.AnotherClustersDiskIsNamedAndLeftAloneWithOrWithoutNamesAndEtcd`.
One test had all three records unreadable and expected them to be replaced, which is this bug seen from the other side. It is now two tests, each with one record that reads.

**Cost.** A node whose disk cannot show its owner stays failing until it gets an empty one. A node that the controllers take for another cluster's, and that no seed sides with, repairs nothing.

**Since closed** [by design](../founding-on-request.md). Servers and plain-text clients must name their cluster.
