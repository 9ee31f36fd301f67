# A leftover `trainer1` passed in a draft

**Found by** a model tester of recent fixes.

**Cause.** [Sparing numbered tables](draft-refuses-frozen-numbered-table.md) brought it. Only a list of words named writers.

**Fix.** So does the last step of the part's own path.

**Test.** `SealTest.ARanksPartMustBeAsNewAsTheOtherRanks`.
