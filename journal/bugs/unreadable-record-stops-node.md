# One file that could not be opened kept a node down

**Found by** a model tester of the store. The node exited at every start, though it survived rubbish in the same file.

**Cause.** Only `EIO` from a read was tolerated.

**Fix.** [A failed read is not damage](../failed-reads.md).

**Test.** `NodeDiskTest.RecordsThatNeverReadAgainAreReplacedOnceALeaderDoesWithoutThem`.

**Cost.** See there.
