# A list of checksums that was cut at the end of a line passed for whole

A lead from a model tester. What is left is a valid list, so the files after the cut went unchecked, and their loss unnoticed. Short lists had been [allowed on purpose](../input-rule.md).

A second tester found that a whole list missed an earlier save's leftover, such as `deleted.npy`, in the same way.

The evidence is a file that is read and has no checksum, though a list above it has others. That is now refused, and `--skip SHA256SUMS:rest` says that it is meant, while the listed files
are still checked. A checksum that is named after its one file is no list, one that is named after a folder owes only that folder, and an index needs none.

**What remains.** The list is cut, and every file that it has lost is lost too. That is the output of a smaller job. `tests/bugs/test_leftovers_and_lost_folders.py` shows it.

Tests: `SoIsOneThatIsCutAtTheEndOfALine` and the next in `RecordedSumsTest`, and `list_of_some_parts` for Parquet.
