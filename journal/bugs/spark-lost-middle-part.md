# A gap in Parquet parts was taken for an empty partition

Found by a model tester that went through the known limits. With `part-00002` and its `.crc` gone, a Spark folder published without those rows.

Gaps were checked only for three writers' names. Now any numbered names must count from 0 in each folder, unless `expected_rows`, `_metadata` or a
commit vouches for them. Appended jobs repeat numbers, so no number may be more frequent than the one before. Names that start with different
words, such as `purged.parquet` among parts, need `expected_rows` too. The cost is that argument for Spark's output with empty partitions, which includes most that is
partitioned by a column.

`test_altered_outputs.py` then found two more: the lone survivor `000001_0`, whose number varies with nothing, and a part named `notes.md`. Padded numbers
now count, and a by-product that starts as Parquet does is a part.

**What remains.** A folder that has lost its last part, or a whole partition, and every record of it, is byte for byte the output of a smaller job.
Only `expected_rows` tells them apart. `test_the_loss_of_an_unrecorded_last_part_is_noticed` is expected to fail.

Tests: `spark_lost_middle_part` and its neighbours in `test_python_parquet_exports.py`.

**Since then,** what was left is [refused after an earlier publish](../input-records.md) that had the IDs, the files or a list, and `test_input_records.py` has its tests.
