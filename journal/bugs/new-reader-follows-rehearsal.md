# New readers chose a stamped rehearsal beside a healthy cluster

**Found by** a model tester who attacked the day's fixes. One of four seeds led to the rehearsal, and 14 of 20 new clients got its rows.

**Cause.** [The fix for running readers](readers-follow-stamped-rehearsal.md) had missed the choice among first views, where any descendant displaced its ancestors.

**Fix.** An ancestor that has a leader, or a node under lease, is not displaced, and the seeds then disagree. Counting servers was rejected, since a reader may have heard only two. Nodes that were really left out have no lease.

**Test.** `FirstViews.ButNotOverOneThatStillHasALeaderOrALease`.
