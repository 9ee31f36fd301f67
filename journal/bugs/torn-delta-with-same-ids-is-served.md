# A torn delta passed if it had rewritten the same IDs

**Found by** a model tester of recent fixes. The writer died between its usual IDs and its vectors, and the last delta's vectors undid a rebuild.

**Cause.** [The rule on saves](../exact-seals.md#what-a-reused-folder-kept) brought it. No file of the table had changed, but a new time made it another delta to the catalog.

**Fix.** All of a delta's files must have been last written in one save.

**Test.** `SealTest.ADeltasOldRowsDoNotPassUnderTheSameIds`, and the model in `RandomSavesTest`.

**Left.** If no byte in the whole folder has changed, it [looks like a copy](sealing-a-copy-mends-mixed-save.md).
