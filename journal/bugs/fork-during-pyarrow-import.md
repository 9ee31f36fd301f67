# Workers that were forked during a first Parquet publish still hung

**Found by** a model tester who attacked [the fix for late imports](fork-during-lazy-import.md).

**Cause.** pyarrow imports `pyarrow.compute`, and looks for pandas, at their first use. We had wrongly thought that beyond our reach.

**Fix.** One tiny conversion while our own module is imported, under the lock. **Test.** `test_reading_parquet_leaves_no_import_for_later`.
