# A leftover spare catalog undid a restore

**Found by** a model tester, who copied snapshots of `cb1553f8` over the upgraded folders. The cluster came up with the abandoned catalog, and no command reached the restored rows. Our [spare catalog](survivor-refuses-new-readers.md) caused it.

**Cause.** The snapshot had no spare, so the later one stayed. `sheaf restore` stamped it, and the newest stamped catalog prevails.

**Fix.** The stamp removes a spare unless it alone names a version that is on the disk. It costs nothing.
The tester proposed to overwrite it always, which would spoil the snapshot of [a disk that was full](full-disk-survivor-serves-nothing.md).
Our first rule asked only that the spare's newest version be on the disk. That would have kept one in which a model had since been dropped.
The second still asked for the newest. Another model tester showed that this removed the sound spare of a full disk which lacked only that version.

**Test.** `ASpareCatalogStaysOnlyIfItAloneNamesAVersionOnTheDisk`.
