# A Parquet delta applied an earlier delta's table again

**Found** as a gap in [the rule on a delta's leftovers](input-leftovers-of-other-kinds.md), a model tester's find. A job had nothing to write for one table, and left its last folder there.

**Cause.** Each Parquet table has its own path and `skip`, so their times were never compared.

**Fix.** A table that ended before a pause of over 30 minutes in the delta's writing is refused. Pooling all the files, as the command does, would also refuse a slow table that `_metadata` vouches for.

**Cost.** If a sound delta's tables are written that far apart, the earlier needs `expected_rows` or `skip=["*:time"]`.

**Test.** `test_a_deltas_old_table_is_refused`.
