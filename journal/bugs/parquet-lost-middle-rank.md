# A lost middle rank of a Parquet export was not missed

Found by a model tester of the input formats. If each rank counted its own files, the counts stood in for a marker and excused gaps among the ranks. And only folders named like `rank1` were numbered.

Counts now finish a folder only if they are one series, and several series must count from 0. Folders such as `1`, `worker_1` and `rank=1` may have no gaps if there is a 0. Without one they may be dates, or a column's values.

**What remains.** The loss of that 0, [except `rank=0`](parquet-lost-first-rank.md). `test_a_lost_ranks_folder_is_missed` shows it.

Tests: `lost_rank_that_counts_its_files`, `ranks_that_count_their_files_unfinished` and `lost_folder_*` in `test_python_parquet_exports.py`.

**Since then,** what was left is [refused after an earlier publish](../input-records.md) that had the IDs, the files or a list, and `test_input_records.py` has its tests.
