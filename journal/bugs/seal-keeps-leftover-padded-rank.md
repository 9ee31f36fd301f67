# A leftover `rank=000001` passed for a date

**Found by** a model tester of recent fixes.

**Cause.** [Telling shards from partitions](seal-keeps-leftover-shard-folder.md) brought it. It went by the value, and no longer by the word `rank`.

**Fix.** A writer's word decides first.

**Test.** `test_only_a_partition_that_is_no_writers_may_stay_frozen`.
