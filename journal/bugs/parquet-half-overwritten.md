# A Parquet export that died halfway was published as a mixture of two days

Found by a model tester of the input formats. With no marker, yesterday's files satisfied both a count in the names and `expected_rows`. [The rule for unmarked tables](input-killed-between-files.md) had left Parquet out for
just those. It now applies.

**Cost.** A folder with no marker that is added to over hours needs a `_SUCCESS`, or `skip=["*:time"]`.

Tests: `half_overwritten_with_a_count` and `half_overwritten_and_counted` in `test_python_parquet_exports.py`.
