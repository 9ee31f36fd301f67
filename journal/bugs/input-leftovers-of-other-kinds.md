# A delta applied yesterday's part, or a lone list of deletes, again

Found by a model tester of the input formats. A reused folder kept the files of a table that had no change today, or of a rank that the job no longer had. They undid newer rows.

[The earlier fix](input-leftover-under-fresh-marker.md) compared only deletes, and only within their table. A delta has no reason to keep an old file, so now all its files but IDs are held to the 30 minutes together, with or without a marker.
Parquet tables are judged [against each other](parquet-delta-old-table.md), and one by one, though not if `_metadata` or `expected_rows` would show an extra part.

**Cost.** A sound delta with such a pause needs `--skip '*:time'` or one `SHA256SUMS`. A marker is no longer enough.

**What remains.** A leftover under 30 minutes old, or with no newer file in the delta. And a whole table's left-over part under a fresh marker, which looks like a part that has not changed.

Tests: `MarkersTest.AllTheFilesOfADeltaMustBeOfOneSave`, `test_a_deltas_old_part_needs_more_than_a_marker`, and `test_a_whole_tables_left_over_part_is_refused`, which is expected to fail. So is that of a lone leftover, in `tests/bugs/test_leftovers_and_lost_folders.py`.
