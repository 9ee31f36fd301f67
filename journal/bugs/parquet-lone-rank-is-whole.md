# One rank's Parquet files were published as the whole table

**Found by** a model tester, with only `rank1-00000-of-00002.parquet` and its fellow in a folder that had no marker. Half of the rows became missing.

**Cause.** One counted series showed a folder to be finished, whatever its stem. And a rank's number was judged only if it varied.

**Fix.** A series that is named for one writer finishes nothing. If a folder and all below it name only one rank, shard or part, that must be 0, unless the path names it too.
Judging each folder by itself would refuse `rank=1/rank1.parquet`.

**Cost.** A job with one rank that names its files so needs `_SUCCESS` or `expected_rows`.

**What remains.** After another word, only `rank0` and `rank1` count, since `als_rank64` is a size.

**Tests.** `first_rank_alone_unfinished` and `only_*`, in `tests/interfaces/test_python_parquet_exports.py`.

**Since then,** what was left is [refused after an earlier publish](../input-records.md) that had the IDs, the files or a list, and `test_input_records.py` has its tests.
