# A stale peer's catalog released a shard's last copy

**Found by** a model tester of power cuts and disks. A node with one wrong bit in its catalog deleted a sound copy within a second.

**Cause.** It took a peer's catalog from a time when it was released, and obeyed that.

**Fix.** [The gate before deletion](../a-gate-before-deletion.md).

**Test.** `NodeDiskTest.ANodeWithADamagedCatalogKeepsTheLastCopyThatAnOldOneReleases`.

**Cost.** See there.
