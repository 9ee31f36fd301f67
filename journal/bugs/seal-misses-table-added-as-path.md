# A seal missed a later table that was given as PATH

**Found by** a model tester. A late writer left half a table in a sealed save, and it was published from its own folder. A lone array that had lost its sealed IDs passed too.

**Cause.** A seal above PATH counted only once one of its lines matched. A test demanded that.

**Fix.** It counts unless a nearer seal covers PATH, even if it is cut short or unreadable. See [exact seals](../exact-seals.md).

**Test.** `SealTest.HoldsAtAnyDepthAndForAFolderThatCameLaterUnlessThatHasItsOwn` and `ShowsTheLostIdsOfALoneArray`.

**Cost.** An unsealed save below an old seal is refused.
