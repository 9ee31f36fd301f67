# A lost Parquet folder `rank=0` was not missed

**Found** as a gap in [the fix for a lost middle rank](parquet-lost-middle-rank.md), a model tester's find. The table was published without that rank's rows.

**Cause.** Any `NAME=1` was taken for a column's value, unless a 0 lay beside it.

**Fix.** `rank=` must count from 0, as `rank1` must. `shard=1` and `shard=2` still pass, since shards are also counted from 1.

**Cost.** An export in which rank 0 had no rows needs `expected_rows`. **Test.** `test_the_first_ranks_partition_is_missed`.
