# A map was read from another file with its inode number

**Found by** a model tester. On Btrfs, today's map was published with the rows of yesterday's snapshot, which was open too. So it was on overlayfs.

**Cause.** [Reading maps from their files](map-is-read-from-other-file.md) brought it. There a map's device is not its file's, so the first descriptor with the inode number was taken.

**Fix.** Such a descriptor must also have the map's path, and be the only file that fits. Otherwise the map itself is read.

**Test.** `test_a_map_is_not_read_from_another_file_with_its_inode_number`, on overlayfs.
