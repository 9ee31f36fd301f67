# A rehearsal recruited a live node that had an empty disk

**Found by** a model tester, through the notice of the rehearsal's leader. Another then got in through its nodes' gossip, while the seeds were down.

**Cause.** A restored catalog lists the live addresses of nodes that were not restored. A node with no catalog has nothing by which to judge a caller.

**Fix.** It heeds no notice, and no caller unless one of its seeds answers or it has none.

**Cost.** An empty node whose seeds and configured controllers are all silent stays empty until one answers.

**Test.** `RecoveredCallerTest.ANodeWithAnEmptyDiskFollowsNoNoticeAndNoCaller…`.

**Left.** If the seeds that answer are empty too, it believes a caller, which is also how a shard of wiped seeds refills with no controller. `KnownGapNorWhileTheyAreEmptyToo` shows it.
A model tester showed that on real processes too. Believing no caller at all was not built.
