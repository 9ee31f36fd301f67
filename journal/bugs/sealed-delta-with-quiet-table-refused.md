# A sealed delta with a quiet table was refused

**Found by** a model tester. One Parquet table of an hourly delta had no parts, and was said to have lost its list.

**Cause.** A list counted only through a file that was read.

**Fix.** A seal covers each folder in which it lists anything, and it notes empty folders. See [exact seals](../exact-seals.md).

**Test.** `test_a_sealed_delta_may_have_a_quiet_table_and_a_slow_one`.
