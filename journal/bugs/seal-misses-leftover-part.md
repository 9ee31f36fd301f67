# A seal missed a leftover part

**Found by** a model tester of recent fixes. Rank 1 wrote nothing in one save, and rank 0 nothing an hour later. That save was published. So was one whose parts had new names, and a delta whose job had renewed only its marker.

**Cause.** [Rewriting only kept files](../exact-seals.md) completed a save however late it came, and new names never began one.

**Fix.** A new file or a renewed marker, over 30 minutes after the seal, begins another save. A folder such as `rank=1` is no frozen partition.

**Test.** `SealTest.AnythingThatIsWrittenLongAfterItBeginsAnotherSave`.

**Cost.** Appending parts to a sealed table that much later needs `--as-is`.

**Left.** A job that removes the previous seal removes the evidence. Two ranks that fail in turn still pass if the two seals are under 30 minutes apart, as in the tester's script.
