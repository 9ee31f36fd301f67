# A replica never caught up with small deltas

**Found by** a model tester. With 140 million rows, each repair of 900 bytes took 27 s, and ended on a version that was already old.

**Cause.** To list any difference, the source checked every row of both versions. And commits waited only 2 s for a repair.

**Fix.** The source reads, and checks, only the pages and rows that the versions do not share. A shared row cannot change the list, and the receiver compares the digest anyway.
Nodes also report a count of their progress on each shard, for which the leader waits. It stops after [many failed transfers](three-blips-hide-progress.md), so that a repair which only ever starts again blocks no publish.

**Cost.** A repair no longer finds damage in shared rows by the way. Lookups and the scrub do.

**Tests.** `FlippedBit.InEitherVersionEndsAScanOfTheirDifferenceUnlessTheyShareTheRow`, which replaces one that demanded the whole pass, and `NodeRepairTest.CountsProgressOnlyWhileRowsArriveAndSaysWhenItIsOutrun`.
