# A pattern for other names switched off checksums and markers

Found by a model tester of the input formats. It showed twice. The advised `--skip 'export.*'` also matched `export.sha256`, so a damaged row was served. And `skip=["_*"]`, for Parquet columns, silenced `_SUCCESS`'s time, `_metadata` and Databricks' commits.

[An earlier fix](parquet-skip-silences-table-log.md) covered only tables' logs. Now every record and check answers only to a pattern that spells its name or its kind: no `*`, or a `.` or `:` after the last one. Forbidding
all wildcards would have broken `*.md5`, and left no single flag for the times of many files.

**Cost.** `--skip 'SHA256*'` no longer skips the list.

Tests: "checksums that another pattern fits" in `test_trainer_outputs.py`, and the cases `*_a_columns_pattern*` in `test_python_parquet_exports.py`.
