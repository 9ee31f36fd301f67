# Old rows that were restored with their time passed for written

**Found by** a model tester of recent fixes.

**Cause.** [Heeding a file's birth](seal-refuses-copied-ids.md) brought it.

**Fix.** That holds only for IDs.

**Test.** `SealTest.RowsThatAreRestoredWithTheirTimeWereNotWritten`.
