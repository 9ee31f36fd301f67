# A seal missed a leftover part

**Found by** a model tester of recent fixes. Rank 1 wrote nothing in one save, and rank 0 nothing in the next. That save was published. So was one whose parts had new names, and a delta whose job had renewed only its marker.

**Cause.** Rewriting only kept files was taken to complete a save, and new names never began one.

**What failed.** The first fix let anything that came 30 minutes after the seal begin another save. Quicker jobs still passed, as the tester's did.

**Fix.** [One rule](../exact-seals.md#what-a-reused-folder-kept): each seal ends a save. For the delta, see [the catalog's memory](leftover-delta-sent-again.md).

**Test.** `SealTest.ShowsWhatAReusedFolderKeptFromItsLastSave`, `APartWithANewNameIsOfAnotherSaveHoweverSoonItComes`, and `RandomSavesTest.AReusedFolderIsRead…`.

**Cost.** Adding parts to a sealed table needs `--as-is`.

**Left.** A job that removes the previous seal removes the evidence.
