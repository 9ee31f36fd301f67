# A sweep of 4,000 tables blocked publishes for minutes

**Found by** a model tester of the store. The tenth delta took 64 s, and the next ones failed.

**Cause.** Each layer opened its segment and decoded the whole index, and that did not count as work.

**Fix.** A sweep keeps up to 64 segments open, and counts opens and small chunks. The slowest delta now takes 1.6 s.

**Test.** `Footprint.ASweepOfManyTablesReadsEachSegmentsIndexOnce`.

**Cost.** Up to 64 descriptors.

**On the way.** The test also showed that a sweep read the rows of layers with nothing live. It skips them now.
