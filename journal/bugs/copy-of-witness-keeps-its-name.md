# A witness's snapshot that kept its host name split the majority

**Found by** a model tester. [Two](snapshot-of-cut-off-witness-splits-majority.md) [fixes](copy-of-witness-beats-second-cut.md) missed it. Two of three witnesses were cut off, and one was started from a snapshot on another machine, under the same advertised name.
A publish returned, and the originals gave the older version unmarked.

**Cause.** The leader knew a move only by the address, though the node also reports its machine.

**Fix.** A witness that restarts on another machine counts as moved.

**Cost.** Beside one dead witness of three, a second whose pod is rescheduled stops publishing, until the first returns or its loss is accepted. If most witnesses change machines at once, the version number jumps.

**Tests.** `CopyOfAWitnessTest.NorOneThatKeepsItsAddressOnAnotherMachine`, at once and 10 s after the second cut.

**Left.** A snapshot that keeps its `machine` too looks like a restart, which `LeaseTermsTest.KnownGapNorDoesOneThatKeepsItsAddress…` shows.

**What it broke.** [A rescheduled witness was ready too soon](rescheduled-witness-is-ready-too-soon.md). That fix also makes the original abstain, once it learns of such a move.
