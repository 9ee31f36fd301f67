# Wrong rows from files that look whole

2027-01-07. A model went through the open cases again, for evidence that was being ignored. A refusal is possible only where the bad input differs from some good one that must publish without a flag.

| Case | Evidence that is now used | The good input that it otherwise equals |
|---|---|---|
| A lost `ids.npy` | A list of checksums, [even a cut one](bugs/input-list-cut-at-a-line.md); a marker; other parts' IDs; the served table's IDs | A new table of `vectors.npy` alone |
| A lost `deleted.npy` | The first two | A delta without deletes |
| A lost last Parquet part | `.crc`, `_metadata`, commits, totals in names, `expected_rows` | The output of a job with one task fewer |
| A writer that died or is elsewhere | Holes, [reserved blocks](bugs/input-reserved-blocks-once-read.md), CRCs, [also those of 0](bugs/input-torch-skip-data.md) | A file in which only some rows were trained |
| Two saves, copied without their times | A list of checksums; [the headers' notes](bugs/input-parts-with-other-notes.md) | One save in which some parts did not change |
| A sorted file with a pandas range | A wrong length, several row groups, and now an order that the footer records | A frame that pandas saved with those rows in that order |

**Numbering a new table only on the user's word** would close the first. But `vectors.npy` alone, and a state dict, are the commonest clean inputs, and the released manual publishes them with no flag. A flag that
every such user must always give would be given in the bad case too. Two weaker signs were rejected. A folder's time that is later than its files' also follows from the rename with which a careful writer ends. And tables with and without IDs
side by side are a documented layout. The numbering is printed.

**Trusting no range index** would close the last. But pandas stores any evenly spaced index so, by default, and such a file is clean. `Table.sort_by` keeps the range and records nothing, so its file has the
bytes that pandas would write. Only a writer that declares `sorting_columns` gives itself away. Comparing the `creator` in pandas' notes with the footer's `created_by` was rejected: engines spell them differently, and the usual
rewriter is the same pyarrow.

Each row but the second has a test that is expected to fail. The new refusal of a range is `pandas_index_of_sorted_rows`.
