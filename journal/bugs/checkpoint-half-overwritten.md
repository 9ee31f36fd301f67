# A half-overwritten checkpoint mixed two steps

Found by a model tester that went through the known limits. A second save into one folder died after one `.distcp`. The old `.metadata` fitted, each piece had a good
CRC, and the version had rows of two steps.

The files' times are the only evidence: `.metadata` is written last. Refusing every newer piece would refuse most copies, which take the hidden file
first. So a newer piece is refused if it was made over 3 s before `.metadata` was written, which means that it was rewritten in place, or if it was begun more
than 3 s after the files before it were done. Where its start is unknown, as in S3, a copy is taken to run at 10 MB/s or more. I first allowed
no seconds before `.metadata`, which would have refused a copy of several files at once. The same rule holds for [`_SUCCESS` and indexes](input-stale-success.md).

The guess at a speed, and the use of the start, [have since been deleted](input-stale-success-large-parts.md).

**Cost.** A copy that pauses is refused until `.metadata` is touched.

**What remains.** A copy of a mixed folder that does not keep the times has no evidence left, nor has a save within 3 s of the last.

Test: `test_a_piece_of_a_later_save_is_refused`.

**Since then,** what was left is [refused after an earlier publish](../input-records.md) that had the IDs, the files or a list, and `test_input_records.py` has its tests.
