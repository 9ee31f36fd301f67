# With one replica dead and another in a long repair, deltas and rollbacks failed

**Found by** a model tester, and then listed as the cost of [an earlier fix](waiting-delta-blocks-rebuild.md). Each failed after 10 s, for as long as the repair took.

**Cause.** A replica that is fetching the base reports the candidate as lacking, which the leader took for hopeless. Nodes did not yet count their progress, so it could not tell a repair from a stall.

**Fix.** Such a replica is awaited for the second copy as it is for the third: while it counts progress, and a live node has the base.

| Option | Verdict |
|---|---|
| Always wait | The first try. It kept a rebuild waiting, which would have cured the shard. |
| Let a rebuild begin beside the waiting draft | Whichever ended second could fail with a conflict, after all its rows were sent. |
| Give way to any draft that queues | Two publishers of one table's deltas would fail each other, as before. |
| **Give way to a draft that needs no base** | Chosen. The waiting draft then fails after 10 s, as it always did. |

**Cost.** The commit returns only when the repair ends, within an hour. The time counts as the seal's, so a third holder that has stalled is awaited longer than usual. A node of 0.1.0 counts no progress, and is not awaited.

**Tests.** `SecondCopy.*`, and `test_a_delta_waits_for_the_repair_that_makes_its_second_copy` on real processes, which failed before the fix.
