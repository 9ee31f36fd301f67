# A last replica whose disk had been full served nothing

**Found by** a model tester. Another program took all freed room through a publish and a retirement. Restarted alone, the node [named a version that it had deleted](full-disk-survivor-names-deleted-version.md), and called the one that it held unpublished.

**Cause.** A catalog is replaced by writing a new file, and the reserve for that is used by freeing it, which the other program also waits for.

**Fix.** [The spare catalog](survivor-refuses-new-readers.md) is overwritten in place, has room to grow, and is written at once when the disk is full. We had thought that this needed a change of format, but older releases ignore the file. A file system that copies on write may still refuse it.

**Test.** `NodeDiskTest.ALoneSurvivorWhoseDiskStayedFullNamesTheVersionThatItHas`.
