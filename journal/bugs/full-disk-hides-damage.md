# A full disk hid a damaged file

**Found by** a model tester of the store's fixes. `safe-to-stop` counted a replica whose only segment was damaged, and could not be rewritten.

**Cause.** The node reported the disk's last failure first, which was that it is full. Such a disk still counts for what it has stored.

**Fix.** A file that cannot be mended or read is reported first.

**Test.** `NodeDiskTest.AFullDiskDoesNotHideADamagedFile`.

**Cost.** None.

**On the way.** The [first test](removed-folder-goes-unnoticed.md) left room for the probe, and looked only at how long the disk had been failing.
