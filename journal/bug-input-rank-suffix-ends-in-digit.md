# `rank1.step100` is taken for a whole table

**Found by** a model tester who attacked [the fix for `rank1.ckpt`](bug-input-rank-folder-with-suffix.md). The suffix's digits are taken for the folder's number.

**Open.** No fix was tried, for the reason given there. `test_no_path_is_taken_for_more_than_it_is` is expected to fail.
