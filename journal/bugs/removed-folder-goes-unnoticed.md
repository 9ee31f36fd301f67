# A node whose folder was removed counted as a replica

**Found by** a model tester of the store. `status` showed no problem, and the spare stayed idle.

**Cause.** `ENOENT` from creating a file was "not found", which is no failure of the disk.

**Fix.** It is one now. So is a damaged file that cannot be rewritten.

**Test.** `DiskEnv.AFolderThatHasBeenRemovedIsAFailingDisk`, `NodeDiskTest.ADamagedFileThatCannotBeRewrittenIsAFailingDisk`.

**Cost.** None.
