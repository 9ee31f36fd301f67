# A leftover `shard=1` passed for a frozen partition

**Found by** a model tester. One worker of a Parquet table wrote nothing, and half of the table was served from the save before.

**Cause.** Every folder with `=` but `rank=` could be frozen.

**Fix.** One that is named for a writer, or whose value is a small number and no time, may not. Sharing that test with the rules on pauses failed `test_other_partitions_do_not_hide_it`, so they keep their own.

**Later.** `box=a` still looked like `land=fr`. Now only a partition by time may stay, unless the caller gives `land:time`.

**Test.** `test_only_a_partition_that_is_no_writers_may_stay_frozen`, and `test_only_the_caller_knows_whether_other_partitions_are_writers`.
