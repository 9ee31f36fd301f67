# Three losses in Parquet input left evidence that was not read

Found by a model tester of the clients and connectors. Each published without an error.

| Case | Cause | Fix |
|---|---|---|
| A Spark job's first part was lost, and an appended job had a part of that number | Numbers were counted over all jobs. | Parts that share a UUID must also count from 0 by themselves. |
| `part-1-of-4/` or `rank1/` was lost | Only files' names were read for numbers. | Folders' names are too, if they have a count or the word `part`, `rank` or `shard`. Dates are not held to it. |
| A delta's deletes lay in an empty part's footer, or beside a single file | Neither was looked at. | Both need `skip=`. Other Parquet files beside it pass, unless they are named for deletes. |

**What remains.** A job of which one part is left cannot be told from a writer that gives each file its own UUID. `tests/bugs/test_leftovers_and_lost_folders.py` shows it.

Tests: `spark_gap_that_another_job_fills` and the next two, and `test_so_may_an_empty_part_or_a_single_files_neighbour`, in `test_python_parquet_exports.py`.

**Since then,** what was left is [refused after an earlier publish](../input-records.md) that had the IDs, the files or a list, and `test_input_records.py` has its tests.
