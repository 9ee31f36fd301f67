# A catalog was read only once

**Found by** a model tester of power cuts and disks. A last replica that started during a second of `EIO` gave no view until its next restart.

**Cause.** Nothing tried the read again.

**Fix.** [A failed read is not damage](../failed-reads.md).

**Test.** `NodeDiskTest.ALoneNodeReadsItsCatalogAgain`.

**Cost.** None.
