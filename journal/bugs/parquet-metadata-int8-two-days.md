# An old `_metadata` vouched for a half-overwritten int8 export

Found by a model tester of the rules on input. Quantised parts have the same sizes and ranges each day, so the comparison with `_metadata` saw nothing, and the
version had rows of two days.

A `_metadata` that lists the parts is now [held to the times](input-stale-success-large-parts.md), as `_SUCCESS` is, at the same cost.

Test: `summary_of_an_earlier_run` in `test_python_parquet_exports.py`.
