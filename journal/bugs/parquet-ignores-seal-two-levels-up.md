# Parquet ignored a seal two levels up

**Found by** a model tester. The folder was refused as unfinished, with the advice to seal it.

**Cause.** One function answered both whether a table was finished, and whether it was whole.

**Fix.** Any seal of the table's folder shows the first, and none the second. See [exact seals](../exact-seals.md).

**Test.** The case "parquet seal far above" in `test_input_records.py`.
