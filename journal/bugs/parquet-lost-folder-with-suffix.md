# A lost rank's folder was not missed if its number did not come last

**Found by** a model tester of [the fix for padded numbers](parquet-lost-padded-folder.md), with `rank1.parquet`, `rank_1_emb`, `tp1_pp0`, `emb_v2_1` and `partition=1`.

**Fix.** A name's [last number](parquet-whole-ranks-refused.md) may count a series, among the names that agree on both sides of it. It must still follow a word, so that hours and dates do not count.

**What remains.** A series needs its 0, so these spellings do not show a lost rank 0. `expected_rows` does.

**Tests.** The `lost_folder_*` cases in `test_python_parquet_exports.py`.

**Since then,** what was left is [refused after an earlier publish](../input-records.md) that had the IDs, the files or a list, and `test_input_records.py` has its tests.
