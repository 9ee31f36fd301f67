# A part that its job's commit did not list was published

Found by a model tester of the input formats. The layout was imitated. A failed attempt's file stays beside its retry's, and a job's files were looked at only while it had no `_committed_N`. Such a file is now refused, with the `skip=` that passes it over.

Test: `databricks_failed_attempt` in `test_python_parquet_exports.py`.
