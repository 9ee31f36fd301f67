# The last replica deleted a held version that had been promoted

**Found by** a model tester. A replica was away while a held rebuild was promoted and retired. The other disks were lost, and on its return it deleted the last copy of those rows.

**Cause.** The gate asked for no successor of a held version. A node that was away cannot tell one that retired from one that was discarded.

**Fix.** It asks whenever the model has a later current version. Meanwhile the copy is only on the disk, since a discarded version must not be served.

**Cost.** A discarded version's files stay while its shard is unavailable. **Test.** `NodeDiskTest.AHeldCopyThatMayHaveBeenPromotedIsKeptButNotServedUntilItsSuccessorExists`.
