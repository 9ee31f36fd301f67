# Restored nodes deleted their rows for a successor that they had made from nothing

**Found by** a model tester of [the fix for copies with no rows](emptied-default-stays-lost.md), which caused it. A table was dropped by mistake, its version retired, and the nodes were restored from snapshots. They deleted the rows within 8 s.

**Cause.** [A retired copy stays until its successor is seen to survive](restore-deletes-restored-rows.md). An empty successor could now always be made, so it showed nothing.

**Fix.** A node makes no copy from nothing while it holds one of that shard which the catalog does not list. It waits for a peer or a publish, as before.

**Left.** A peer with an empty disk still makes one, and confirms it. The version had retired, so its rows were no longer owed.

**Test.** `NodeDiskTest.ARestoredNodeDoesNotReplaceARetiredCopyByOneMadeFromNothing`.

That has since been [fixed too](empty-peer-deletes-restored-rows.md), by a rule that replaces this one.
