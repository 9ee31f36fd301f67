# A spare brought later witnesses into a restore, which then waited for them

**Found by** a model tester of [an earlier fix](later-spares-block-restore.md), which caused it. Two disks had been replaced between the nodes' snapshots and the spare's.

**Cause.** The spare's catalog passed for harmless, though its witnesses were disks that the restore had overwritten.

**Fix.** The witnesses must be the same too, [or most of them back](new-disk-between-snapshots-blocks-restore.md). [Later settings](later-spare-lowers-keep-versions.md) came in the same way.

**Test.** `RestoreEvidence.ASpareBringsNoWitnessesWhoseDisksTheRestoreHasOverwritten`.
