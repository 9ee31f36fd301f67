# A replica with a slow disk held up deltas that had three copies

**Found by** a model tester's [record](../recording-real-disks.md). With syncs of 10 s on one replica, most deltas took 9 to 12 s, and one took 47 s, though a spare had the third copy.

**Cause.** Deltas wait for a repair that they have outrun, so that it can end. A slow disk falls behind again at the next delta, so the wait came back for ever and gained nothing.

**Fix.** A node does not call its repair outrun within 20 s of a disk call that took over 3 s. `status` already warns of such a disk.

**Cost.** Under steady deltas that replica may stay behind, and a drain onto it may not end, until its disk is mended. Deltas still give it the usual graces, of about 9 s in all.

**Test.** `DiskWatch.WhileTheDiskIsSlowNoRepairAsksDeltasToWait`.
