# A node with an old disk and an unreadable catalog never caught up

**Found by** a model that attacked [the fix for foreign disks](foreign-disk-changed.md), which caused it.

**How it showed.** A node that is no witness was down until its versions had retired, and then could not read `catalog`. It kept its folder read-only for good, and `status` did not say why.

**Cause.** Only a copy of a version that was still listed showed whose disk it was.

**Fix.** A version's identity bears a mark of 24 bits from the branch that made it, and that outlives the listing. `Lineage::Made` alone would not do, since it passes any identity
of format 1. While nothing shows the owner, `status` says so, and what to do.

The folder's mark has since replaced that evidence.

**Left.** A folder that only releases up to `58e08e7` have used has no mark. `NodeDiskTest.KnownGapADiskWithAnUnreadableCatalog…` pins it.
Taking it for the node's own [was tried](../histories-that-look-alike.md#six-more-attempts), and overwrote another cluster's catalog, which `NorIsAnEarlierReleasesThatHasNoMarkAndNoWitnessRecord` now forbids.
The spare catalog cannot help, since a folder that has one has the mark too. That test's removal of the mark was not synced, so its power cut could bring the mark back by chance. It now is.

**Test.** `NodeDiskTest.AnotherClustersDiskIsNotChangedWhicheverOfItsRecordsCannotBeRead`, and the two above.
