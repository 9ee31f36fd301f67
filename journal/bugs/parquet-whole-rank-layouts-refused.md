# Two whole Parquet layouts with ranks were refused

**Found by** a model tester, with ranks 0 and 1 in `shard=0` and 2 and 3 in `shard=1`, and with `rank0/user.parquet` beside `rank1/item.parquet`. Yet a lone `rank=1` passed.

**Cause.** `rank=` had to [count from 0](parquet-lost-first-rank.md) in each folder that had several. And [any Parquet file of another rank](parquet-table-inside-one-part.md) counted as a part of the same table.

**Fix.** A folder's first rank may follow another folder's last. Ranks are counted, not just pooled, so that one day's `rank=0` does not stand in for another's. A lone `rank=1` is refused outside a delta. If the path is a file, another rank's file that starts with another word does not count.

**Cost.** A whole table in a lone `rank=1` needs `expected_rows`. One rank's file passes if each rank's starts with its own word, and so does a lone `rank=2`, which may be a size. `test_no_name_hides_other_writers` shows both.

**Tests.** `global_ranks`, `lost_first_of_*` and `test_each_writer_may_have_its_own_table`, in `tests/interfaces/test_python_parquet_exports.py`.
