# An empty disk excused a witness's old disk

**Found by** a model tester. Of three witnesses, one missed a publish, one was wiped and one went back. Cut off together, they served the old version unmarked.

**Cause.** A restarted witness counts once all the others answer, and [the last fix](blank-witnesses-vouch.md) still took those answers from any disk.

**Fix.** All must answer from their own disks.

**Cost.** With no leader and one witness wiped, answers are marked once most of the rest have restarted.

**Test.** `NodeLeaseTest.NorDoesOneExcuseAWitnessThatHasRestartedAndMayHaveAnOldDisk`.

**Left.** If most of the disks go back, that is an unstamped restore, which [looks like a power cut](../histories-that-look-alike.md).
