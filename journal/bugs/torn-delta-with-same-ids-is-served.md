# A torn delta passed if it had rewritten the same IDs

**Found by** a model tester of recent fixes. The writer died between its usual IDs and its vectors, and the last delta's vectors undid a rebuild.

**Cause.** [The rule on saves](../exact-seals.md#what-a-reused-folder-kept) brought it. No file of the table had changed, but a new time made it another delta to the catalog.

**Fix.** All of a delta's files must have been last written in one save.

**Test.** `SealTest.ADeltasOldRowsDoNotPassUnderTheSameIds`, the model in `RandomSavesTest`, and `a_deltas_old_rows_under_the_same_ids` in `test_saves.py`.
