# The scrub never read the witness record

**Found by** a model tester of power cuts and disks. A flipped bit on two nodes stopped publishing at their next restart.

**Cause.** Only the catalog was read back.

**Fix.** The record is read after each pass, and written again from memory.

**Test.** `NodeDiskTest.TheScrubMendsTheWitnessRecord`.

**Cost.** None.
