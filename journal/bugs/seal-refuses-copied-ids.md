# IDs that were copied in with their time passed for a leftover

**Found by** a model tester of recent fixes. Each save made its table's folder anew, and brought its fixed IDs with `cp -p`.

**Cause.** [Holding IDs to their save](seal-keeps-leftover-ids-of-delta.md) brought it. The same bytes and time meant that a file had not been written.

**Fix.** A file of IDs that was born after the earlier seal was written, unless that seal is a copy too.

**Undone.** It let new rows pass under old IDs, if a table's folder was restored and the next save died before its IDs. The older bug was only a refusal, which names `--skip ids.npy:time`.

**Test.** `SealTest.AFileThatIsRestoredWithItsTimeWasNotWritten`.
