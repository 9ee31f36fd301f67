# Sealing a copy of a mixed save let it through

**Found** as a model tester's lead. A save that was refused for a leftover was copied, sealed again, and published.

**Cause.** The copy had new times, so every file seemed to have been written again.

**Fix.** A seal that finds no new byte, and an earlier list that has lost its own time, keeps what the earlier one said of each file's save.

**Test.** `SealTest.SealingACopyMendsNoMixedSave`.

**Left.** A copy in which some file then changes looks like a save that rewrote them all.
