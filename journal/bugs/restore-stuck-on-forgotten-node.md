# `init --restore` stayed refused after the last node had stopped

**Found by** a model tester. A spare was still running at the first try. A minute after it was erased, the cluster still "already existed".

**Cause.** The leader kept that node's catalog.

**Fix.** `init --restore` names a running node that has a cluster, and otherwise has the leader forget one that it has not proved. A plain `init` is still refused, since those disks may only be away.

**Test.** `Restore.ItBeginsOnceThatNodeHasStopped`.
