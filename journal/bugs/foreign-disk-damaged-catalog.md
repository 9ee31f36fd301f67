# Another cluster's disk was taken over if its catalog was damaged

**Found by** a model that read the node's code, and then shown on two clusters of real processes.

**Cause.** A catalog that was damaged or gone counted as none, so the node stored the first that it was offered.

**Fix.** Such a node reads its witness record and its list of copies (`DiskTraces`), and takes no catalog that they rule out. The folder then becomes read-only, and `status` names the node.
Copies rule a catalog out only if none of them could be of any history of its cluster.

**Not chosen.** Holding the folder read-only until the owner is proven, as for a catalog that cannot be read. A cluster's own node would then be no witness until it was sent a catalog,
and the leader may need that witness to prove one.

**Left.** Until it is offered a catalog, the node tends the disk, unless its witness record has another cluster's name. A disk with neither record counts as empty, which `NodeDiskTest.KnownGapItIsTakenOver…` pins.

**Test.** `NodeDiskTest.AnotherClustersDiskIsNotChangedThoughItsCatalogIsDamagedOrGone`.

**Since closed** by [a mark on the folder](../a-restore-makes-a-new-cluster.md#the-folders-mark).
