# A delta's other partitions hid a part that was left from the hour before

**Found by** a model tester of [an earlier fix](parquet-delta-leftover-rank-folder.md), which caused it. An old row replaced a newer one.

**Cause.** Comparing all times had replaced comparing those within a partition, and the others' times bridged the pause.

**Fix.** A delta gets both comparisons.

**Test.** `test_other_partitions_do_not_hide_it`.
