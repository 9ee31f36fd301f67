# A lost rank's folder was not missed if its number was padded

Found by a model tester of the input formats. `rank=00`, `00000`, `gpu0` and `emb_rank0` were [not taken for numbered folders](parquet-lost-middle-rank.md), so an export without rank 1 was published.

A number may now be padded, and follow any word. Each such series that has a 0 may have no gaps. Other columns' values, such as `hour=06`, and the ends of dates are still no series.

**Cost.** Sound folders such as `00` and `06`, or `step0` and `step500`, need `expected_rows`.

Tests: `lost_folder_*` and `folders_of_*` in `test_python_parquet_exports.py`.
