# A node that refused the catalog for its disk's sake made every publish take 15 to 24 s

**Found by** a model tester of [the fix for a damaged catalog](foreign-disk-damaged-catalog.md), which caused it. Even a spare was enough.

**Cause.** The node's heartbeats looked like a blank node's, so the leader counted it as live, and each step of a publish waited for it to its limit.

**Fix.** The heartbeat names the catalog that the disk ruled out. While the leader's ballot is that catalog's, it refuses the node as it does one with a whole foreign disk.

**Rejected.** A plain flag. A refused node is sent no catalog, so one that had only met the wrong leader would never have been shown the right one.

**Tests.** `Proof.ANodeWhoseDiskRulesOutTheCatalogIsRefusedByEachLeader`, and `NodeDiskTest.AnotherClustersDiskIsNotChangedThoughItsCatalogIsDamagedOrGone` for the node's side.

**Cost.** One more field in heartbeats. A cluster's first publish can still wait for such a node.
