# A UUID that spelled "dead" was refused

Found by a model tester of the input formats. Words were looked for in the whole name of a part, and about one UUID in 8,700 has one, by that
tester's count. UUIDs and runs of eight or more hex digits are now taken out first.

Tests: `word_in_a_uuid` and `word_in_a_hash` in `test_python_parquet_exports.py`.
