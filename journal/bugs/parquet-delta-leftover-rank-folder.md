# A Parquet delta applied yesterday's `rank=2/` again

**Found by** a model tester of [the rule on a delta's leftovers](input-leftovers-of-other-kinds.md). A job shrank by a rank and reused its folder, and an old row replaced a newer one.

**Cause.** Times were compared only within each partition. That suits a whole table, whose partitions are added one by one, but not a delta.

**Fix.** A delta's partitions are not excused. **Cost.** One whose partitions are over 30 minutes apart needs `skip=["*:time"]`.

**Test.** `test_so_does_its_old_partition`.
