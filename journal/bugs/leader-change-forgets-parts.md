# A change of leader forgot finished parts

**Found by** a model tester of partitions. A leader made a repair note, another took over, and the commit lacked parts that etcd had.

**Cause.** The new leader saved a node's copy of the catalog for the sake of its note, and nodes get no parts. In the other direction, a leader that regained proof, or finished a save, dropped the note and so a stand-in's listing.

**Fix.** `MergeRepairNote` adds only the note's members, routers and holders: to the newest catalog found, to the leader's working one, and to a save that was on its way.

**What failed.** At first a note was merged only into a catalog with its own stamp. The test lost the stand-in all the same; merging into any newer catalog mended that.

**Test.** `RepairNote.ANewLeaderKeepsBothItsHoldersAndTheFinishedParts`.
Seen to fail in a build with the fixes taken out.

**Cost.** A very stale note can list a released or forgotten node again.
