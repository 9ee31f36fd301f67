# Parquet inside one part's folder was published as the whole table

**Found by** a model tester, with `rank-1-of-2/user` or `rank1` as the path. Half of the rows became missing.

**Cause.** [The rules on such paths](input-one-ranks-safetensors.md) were applied only to the other formats.

**Fix.** Parquet goes through the same search for another rank. Any Parquet file in the same place counts, since their names are often random. A delta is exempt.

**Cost.** A whole table in such a place needs `expected_rows`. **Test.** `test_what_one_rank_wrote_is_no_table`.
