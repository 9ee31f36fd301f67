# Old rows that were restored with their time passed for written

**Found by** a model tester of recent fixes.

**Cause.** [Heeding a file's birth](seal-refuses-copied-ids.md) brought it.

**Fix.** That holds only for IDs.

**Later.** It was as wrong for IDs, so births no longer count.

**Test.** `SealTest.AFileThatIsRestoredWithItsTimeWasNotWritten`.
