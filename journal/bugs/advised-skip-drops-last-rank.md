# The advised --skip dropped the last rank

**Found by** a model tester. A repeated copy left `user/rank3/rank3`, and `--skip rank3` took the real part too.

**Cause.** [The advice matched both](advised-skip-hides-other-table.md), and the seal lifted the rule on fewer files.

**Fix.** Both are mended. See [exact seals](../exact-seals.md).

**Test.** `test_the_advised_skip_spares_a_table_or_part_of_the_same_name`.
