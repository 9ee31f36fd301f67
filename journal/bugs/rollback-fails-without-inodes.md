# A rollback failed on disks that had no inode left

**Found by** a model tester's record, also in 0.1.0. Another program had filled the disks with empty files. The witnesses could store nothing, and the leader lost its proof.

**Cause.** The reserve is one inode. A record that replaces a file gives it back, but the first `catalog-log` after a snapshot kept it.

**Fix.** A record with a new name is refused if the reserve could then not be created again. The node writes a snapshot of the catalog instead. [No segment](deltas-eat-rollback-reserve.md) gets the inode either.
A reserve of several files was not built: each new name would only use up the next.

**Cost.** With no inodes, a node stores every other catalog half a second later.

**Tests.** `FullDiskTest.TheRoomsInodeGoesOnlyToARecordThatGivesOneBack` and `ARecordWithANewNameNeedsOnlyBlocks`.
