# An empty folder of a Parquet part counted as present

Found by a model tester of the input formats. A copy made the folders and `_SUCCESS` first, and died. Folders were counted by name alone.

A folder whose name has a digit or `=` is now refused if no part, skipped entry or Databricks commit lies below it. `expected_rows` or `_metadata` vouches for it.

Tests: `empty_partition` and `empty_counted_folder` in `test_python_parquet_exports.py`.
