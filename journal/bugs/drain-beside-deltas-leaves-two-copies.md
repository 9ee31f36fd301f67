# A drain beside deltas left two copies, and returned too soon

**Found by** a model tester. With four trainers, the draining node was left out of a version within seconds. `drain` succeeded while the spare was still behind.

**Cause.** A draft that began before the node had reported the last version dropped it for good. The fetching successor counted as a copy. And a drain ended when its own node was empty.

**Fix.** [Holders pass from version to version](../inherited-holders.md), and [only a whole copy counts](../whole-copies.md). A node that holds nothing, because it is dead or had no room, still shows as draining while its successor lacks copies.
A new leader does not know which seat it left, so it waits for every repair that is under way. Doing that in the command was rejected, since `status` and a repeated `drain` would have disagreed with it.

**Test.** `Handover.ADrainingNodeThatHasYetToReportAVersionHoldsTheNextToo`, and `Drain.OfADeadNodeEndsOnlyWhenItsSuccessorHasEverything`.
