# A peer with an empty disk made restored nodes delete their rows

**Found by** a model tester, who scripted what [an earlier fix](empty-successor-deletes-restored-rows.md) had left.

**Cause.** After a table is dropped, the successor has no rows. Any node can make that from nothing, and its word counted as proof that the successor had survived.

**Fix.** A copy that a node makes by itself says so in its note, and passes that on to whoever fetches it. If it is empty, it releases no retired copy.

**Not chosen.** To let no empty successor release a copy that was found at a start. A node that was merely down during the drop would then keep the deleted rows until the next publish.

**Wrong guess.** At first such a copy was not confirmed at all, and empty copies moved without the gate. Seed 180 of the simulation then found one deleted while it was short of copies.

**Test.** `NodeDiskTest.AnEmptyCopyReleasesRestoredRowsOnlyIfItsPublishMadeIt`.
