# On full XFS disks no rollback worked

**Found by** a model tester. Another program had filled the nodes' disks and stopped. Rollbacks and `drop-model` failed, also after restarts. ext4 and btrfs passed.

**Cause.** The reserve was four times the records, there 68 KB. XFS creates no file unless there is room for a chunk of inodes and for its trees to split, so giving the reserve up was not enough.

**Fix.** The reserve has 1 MiB more. It is also synced: a simulated power cut had left it short, which one test showed once it was larger.

**Cost.** 1 MiB of each node's disk, and a sync whenever the reserve is written.

**Test.** `GuardedDisk.ItsRoomOutlastsAPowerCutAndIsEnoughToCreateAFileOnXfs` holds the size. The tester's script, on XFS, was run separately, since the suite has no such file system.
