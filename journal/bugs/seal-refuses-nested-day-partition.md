# A new day was refused if days had shards below them

**Found by** a model tester of recent fixes. `day=2/shard=0` was added beside `day=1/shard=0`.

**Cause.** [Telling shards from partitions](seal-keeps-leftover-shard-folder.md) brought it. Only a file's own folder was looked at.

**Fix.** A partition is named by all the folders with `=` above a file, but the writers'.

**Test.** `test_only_a_partition_that_is_no_writers_may_stay_frozen`.
