# Skipping a column let a Delta Lake or Iceberg table through

Found by a model tester of the clients and connectors. `skip=["metadata"]` or `["_*"]`, meant for a column, also matched the log's folder, and removed rows were served.

A log now answers only to a name of its own, such as `log:_delta_log`. It is kept for an export that merely lies below such a table.

Tests: `log_that_a_columns_pattern_fits` and `skipped_log` in `test_python_parquet_exports.py`.
