# Ordinary columns broke the search for flags

Found by a model tester of the input formats. Sampling a column of float16, UUIDs or nanoseconds raised an error that named neither it nor `skip=`.
No column is sampled now: see [bug-parquet-other-delete-marks.md](parquet-other-delete-marks.md), which has the test.
