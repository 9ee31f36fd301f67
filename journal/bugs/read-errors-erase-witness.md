# A read error erased a witness record

**Found by** a model tester of power cuts and disks. After a second of `EIO` on two nodes, publishing waited for an administrator.

**Cause.** The record counted as damaged, and the next promise replaced it under a new identity.

**Fix.** [A failed read is not damage](../failed-reads.md).

**Test.** `NodeDiskTest.ANodeThatCannotReadItsRecordsHelpsToFoundNoClusterAndStaysAWitness`.

**Cost.** See there.
