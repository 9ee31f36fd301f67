# A parked copy took the disk that its node's own shard needed

**Found by** a model tester. Nodes had ample memory, and disks of the advised size. A delta parked shard 0 on a replica of shard 1, which then had no disk for a rebuild.
That was confirmed with two copies of shard 1, though all its replicas were up, and the search for third copies filled every disk.

**Cause.** The leader weighed only memory, and nodes did not say how much disk they had left.

**Fix.** They do, and the smaller of the two counts wherever the leader chooses: for parked copies, hosts, the rank of spares, and moves that spread a shard.
Rows are taken to need as much disk as memory, which is a little too much. The node asks its file system on a thread that may block, since a disk can hang.

Having a node drop a parked copy for its own shard was rejected: that copy may be the third.

**Cost.** Nodes with small disks park nothing, so run a spare. Nodes of the previous release are judged by their memory alone.

**Tests.** `Parking.FillsNoDiskOfASpareAndLeavesASeatedNodeTheDiskForItsRebuild`, and `SpareSizes.ASmallDiskDisplacesNoReplicaAndComesLastForASeat`.
