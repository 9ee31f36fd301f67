# Rows that were sorted under a pandas range index get the wrong IDs (open)

**Found by** a model tester. pandas saved evenly spaced IDs as a range, pyarrow sorted the rows and kept the range, and each ID was served another's row.

**Cause.** The file no longer has the IDs.

**No fix is known.** pandas writes the same bytes for a frame that has those rows in that order, which must be accepted. Several row groups, another count of rows and a recorded order [are refused](parquet-range-index-reordered.md).
Otherwise a notice says that the order is trusted. `index=True` avoids it.

**Test.** `test_a_range_index_of_sorted_rows…` is expected to fail.
