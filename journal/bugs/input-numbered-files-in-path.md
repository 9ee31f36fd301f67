# Files in PATH that were numbered without a total passed for whole

Found by a model tester of the input formats. `user-0` and `user-1` became two new tables while `user` stayed old, and a lost first file went unnoticed. Only `N-of-M` made a series there.

Joining such files was rejected: `cat_0` and `cat_1` are often two tables. Instead the leader refuses two or more new tables that are a served table's name with a number, unless `--allow-similar-names` is given. And
outside `draft write`, files that say `part`, `rank` or `shard` must count from 0, unless `NAME:count` is skipped. The manual had said that any numbered files are joined, and now names the total.

**What remains.** A lone `model-1` or `model-rank1` passes, since its number may be a step or a size. So do gaps among bare numbers, [except after `model`](input-lost-middle-model-file.md), and a lost last rank.

Tests: `InputRulesTest.NorMayItsPartsBecomeTables`, and "a lost ... rank in PATH" in `test_trainer_outputs.py`, where `test_a_lost_first_file_with_a_bare_number_is_noticed` and the next are expected to fail.

**Since then,** what was left is [refused after an earlier publish](../input-records.md) that had the IDs, the files or a list, and `test_input_records.py` has its tests.
