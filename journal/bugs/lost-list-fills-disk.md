# A lost list's segments blocked the repair that would free them

**Found by** a model tester of power cuts and disks. The node lacked every copy for good, on a full disk that showed 0 bytes in use.

**Cause.** They went only once the node held everything.

**Fix.** On a full disk they go once two peers [confirm](../a-gate-before-deletion.md) each missing copy. They count in `disk_bytes`.

**Test.** `NodeDiskTest.TheSegmentsOfALostListMakeWayForARepairOnceTwoPeersConfirmTheirCopies`.

**Cost.** None.
