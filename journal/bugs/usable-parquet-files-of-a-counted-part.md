# Several Parquet files of one counted part were refused for good

Found by a model tester of the input formats. `part-1-of-3-0` and `part-1-of-3-1` were taken for two exports. `expected_rows` or a `_metadata` now lifts that refusal. A missing number is still refused.

Test: `files_of_a_counted_part` in `test_python_parquet_exports.py`.
