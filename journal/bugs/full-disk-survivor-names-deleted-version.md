# A survivor whose disk stayed full names a version that it has deleted

**Found by** a model tester of disks, as a lead, and shown in the simulation. Another program keeps a node's disk full through a publish and the retirement that follows.
If that node then restarts with no leader and no peer, its catalog calls the deleted version current. It still has the newer one, and serves it once anybody tells it.

**Cause.** On a full disk a retired copy goes before the catalog is stored, to make room for that.

**Open.** Keeping the copy would wedge every disk that Sheaf itself has filled, and would turn this error into a stale answer. Room set aside for the catalog would be a change of format.

**Test.** `NodeDiskTest.KnownGapALoneSurvivorWhoseDiskStayedFull…`.

**Since [fixed](full-disk-survivor-serves-nothing.md).**
