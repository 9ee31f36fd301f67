# An earlier run's marker vouched for a half-written folder

Found by a model tester of the clients and connectors. A trainer that reused its folder died between two parts. The old `_SUCCESS` or index was still there, and
the version had rows of two days.

Only the marker's name counted. Now its time does too, by [the rule for `.metadata`](checkpoint-half-overwritten.md), which has the costs. An index that is
older than all its files passed, [which was wrong](input-unchanged-index-two-runs.md). A `.crc` does not vouch, since the later run writes its own.

Tests: `MarkersTest`, and `marker_of_an_earlier_run` in `test_python_parquet_exports.py`.
