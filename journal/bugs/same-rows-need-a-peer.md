# A node that held a version's rows under another number could not serve it

**Found by** a model tester of the core. A replica missed a promotion or a rollback, the other two lost their disks, and the version was lost although the survivor had every row of it.

**Cause.** A node sealed only an open draft, and otherwise needed a peer's offer, even if it would then fetch nothing.

**Fix.** If one of its copies has the checksum that the catalog gives for the shard, and the manifest's tables, the node carries them all into the missing copy.
It learns that checksum from the leader or another holder, so a survivor with neither still waits.

**Test.** `NodeTest.AVersionWithTheRowsOfOneThatTheNodeHoldsNeedsNoPeer`.
