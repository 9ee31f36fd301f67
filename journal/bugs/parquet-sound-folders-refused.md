# Whole Parquet exports were refused

Found by a model tester of recent fixes, whose script was lost; the cases were rebuilt from its title. Both causes were new checks for lost parts.

| Export | Cause | Now |
|---|---|---|
| Each rank draws its own UUID | A UUID was taken for a job, so rank 1's files lacked a part 0. | A number that all of a UUID's files share is held to that only in Spark's names. |
| A folder such as `fold_1_of_5`, or counted folders beside another | Folders' counts were checked even under `expected_rows` or a whole list, so nothing lifted the refusal. | Either lifts it, and the message says so. |

**What remains.** If a rank of two files loses its first, `part-0-UUID-0` and `part-1-UUID-1` are left, which is also a whole export. `tests/bugs/test_leftovers_and_lost_folders.py` shows it.

Tests: `a_uuid_for_each_rank`, `folder_of_one_fold` and `counted_folders_beside_another` in `test_python_parquet_exports.py`. `spark_job_of_which_one_task_is_left` must still be refused.

**Since then,** what was left is [refused after an earlier publish](../input-records.md) that had the IDs, the files or a list, and `test_input_records.py` has its tests.
