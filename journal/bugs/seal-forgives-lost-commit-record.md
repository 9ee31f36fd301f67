# A seal forgave a lost commit record

**Found by** a model tester. A copy of a sealed Parquet folder lost or emptied `_committed_2`, and the parts that it had removed were served again.

**Cause.** Any marker could be lost, and only parts and a whole `_metadata` were hashed.

**Fix.** Each record that chooses parts is held to the seal as a part is. See [exact seals](../exact-seals.md).

**Test.** `test_a_seal_covers_the_records_that_choose_parts`.
