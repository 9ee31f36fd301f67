# A seal did not excuse a pause between Parquet tables

**Found by** a model tester. A sealed delta's two tables were written 40 minutes apart, and refused.

**Cause.** Parquet's check across tables knew nothing of seals.

**Fix.** Tables that one seal covers pass together. See [exact seals](../exact-seals.md).

**Test.** `test_a_sealed_delta_may_have_a_quiet_table_and_a_slow_one`.
