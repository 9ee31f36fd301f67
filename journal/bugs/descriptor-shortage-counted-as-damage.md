# A shortage of descriptors counted as damage

**Found by** a model tester of what Sheaf builds on. A burst of connections fired `SheafCorruptionFound` for a sound disk.

**Cause.** The scrub counted every failure as a finding.

**Fix.** `EMFILE`, `ENFILE` and `ENOMEM` from the data folder have a code of their own, and the step is repeated. See [failed reads](../failed-reads.md).

**Test.** `NodeDiskTest.AShortageOfDescriptorsIsNoDamageAndNoFailureOfTheDisk`.

**Cost.** None.
