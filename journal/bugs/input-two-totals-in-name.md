# Of two totals in a name, only one was checked

**Found by** a model tester, with names like `rank-1-of-2-part-0-of-2`. A rank or a part was lost, and its rows became missing.

**Cause.** The command read only the last total, and the Parquet reader only the first.

**Fix.** Each other total must be met among a table's files too, unless it counts epochs, folds or the like. `draft write` is exempt, since it sends one rank's files.

**Cost.** A whole table that is named so needs `--skip NAME:count` or `expected_rows`.

**Tests.** "an unmet first total" in `test_trainer_outputs.py`, and `second_total_unmet` in `test_python_parquet_exports.py`.
