# Beside a held delta, a repair needed more memory than its peers

**Found by** a model tester who attacked [the fix for pins and holds](drain-hangs-beside-pin-and-hold.md). The peers used 191 MB, and a spare with 230 MB never filled.

**Cause.** Older versions came newest first. So the held one was patched on its sibling, and took both deltas' rows, before their parent came.

**Fix.** Held versions come last. **Test.** `TwoTableRepairTest.PatchesAHeldDeltaOnItsParent`. Its first form passed without the fix, since one delta's rows lay within the other's.

**Open.** A table that shares a quarter of its rows or less with any base comes whole, so after one delta of 86% a spare with 5% to spare never fills.
Patching at any share was not tried: it would also patch each rebuild that has a few equal rows, which takes longer. `KnownGapFetchesATableWholeIfADeltaHasChangedMostOfIt` pins it.

That gap has since been [closed](spare-never-fills-after-large-delta.md).
