# The end of a hold used up a leader's first vouching answer

**Found by** a model tester, by reading. It shows in simulation only. A node that held version 2 back for the routers' caches got one answer that vouched for it, ended the hold, and brought version 3.
While its disk hung, it called itself healthy on version 2, though an earlier leader may have confirmed 3.

**Cause.** A node [says that it is cut off](new-leader-forgets-overdue.md) until it shows what it knew at the first vouching answer. Ending the hold made it note that before it had taken the answer's catalog.

**Fix.** The catalog is taken first. That cannot let a new version slip past its hold, since a version is shown only after a write. It costs nothing.

**On real processes** it did not show, in six rounds of 60 clients without the fix. A node with syncs of 0.7 s was paused during a hold, and woke after a rollback and a restart of the only controller.
The likely reason is that any failed heartbeat also ends a hold, and a node has one on its way to a new leader.

**Test.** `NodeHoldTest`.
