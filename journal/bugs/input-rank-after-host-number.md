# `host1_rank1` was taken for the whole table

**Found by** a model tester, with `host0_rank0` beside it. ID 0 got another ID's row.

**Cause.** The names of a series had to be the same up to the rank's number.

**Fix.** Numbers after `host`, `node`, `gpu` or `worker` may differ there. Others may tell runs apart, and still count.

**Cost.** A whole output that is named so needs `--skip NAME:count`.

**What remains.** A link to one rank's folder passes. So does one rank's Parquet if the ranks have different partitions or UUIDs after their numbers, or if it is a lone `emb_shard1`. `test_nor_is_a_link_to_what_one_writer_saved` and `test_no_name_hides_other_writers` show these.

**Tests.** "host1_rank1 of ...", in `tests/interfaces/test_trainer_outputs.py`.

**Since then,** what was left is [refused after an earlier publish](../input-records.md) that had the IDs, the files or a list, and `test_input_records.py` has its tests.
