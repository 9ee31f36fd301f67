# A Parquet folder of deletes, and two kinds of gap, were published

Found by a model tester of the rules on input. `rows_del/` beside `rows_new/` was served, since `del` counted only as a whole name. Polars' hexadecimal numbers were
taken for hashes, so a lost `0000000b.parquet` went unseen. In `part-RANK-N`, only the rank was checked.

Now `del` counts as any word, Polars' names are read as hexadecimal if one has a letter, and a later number that counts from 0 under one prefix must do so
under all. Holding every later number to that would refuse names with a job's number or a time. Ranks may now have unequal numbers of files.

**What remains.** The loss of a rank's last file, or of all of Polars' files that have a letter, needs `expected_rows` to be noticed.

Tests: `gap_in_hexadecimal`, `gap_in_a_second_number` and `deletes_named_like_the_rows` in `test_python_parquet_exports.py`.
