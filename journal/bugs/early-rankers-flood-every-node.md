# Clients of an unpublished model took the servers from everybody

**Found by** a model tester. At 60 x 3, 90 such clients held 189 descriptors each, and 1% of another model's lookups were on time.

**Cause.** A lookup that waits for a version went round all nodes, and only a new view stopped that.

**Fix.** One node's word is enough for a lookup that names no version, and other searches back off. [The design](../verdicts-and-their-evidence.md) has the options.

**Test.** `AModelWithNoVersionIsSoughtOnlyUntilANodeWithALeaseHasAnswered`, and `SweepPace.TheFirstSweepIsWholeAndLaterOnesGrowRare`.
