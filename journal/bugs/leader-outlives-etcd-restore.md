# A leader that outlived etcd's restore undid it, and the nodes deleted the restored rows

**Found by** a model tester of the operator's tools. Every disk was restored to undo a `drop-model`. The controllers kept running, and etcd was away for under 2 s.

**Cause.** etcd's snapshot had the leader's lease, so renewals went on. Only a write compared the catalog's revision, and a leader with no nodes writes nothing.
It sent the restored nodes the catalog that it remembered.

**Fix.** The leader reads the catalog's head every 400 ms, and steps down if that is older than its last save. A thread of its own does so, since a slow read must delay neither a renewal nor a save.
The manual now also says to stop the controllers.

**Rejected, untried.**

- Writing an epoch when `recover --next-version` arrives does nothing if the nodes start before the command.
- Writing one regularly would end the term at any doubt about a write, and the next leader does not know of a restore that waits.

**Cost.** A thread, and 2.5 small reads of etcd a second.

**What is left.** A node that reports before the first read has ended still gets the remembered catalog. That takes running controllers, and nodes that start with etcd, both against the manual. `RestoreEvidence.KnownGapALeaderThatOutlives…` pins it.

**Test.** `Leadership.AnIdleLeaderStepsDownOnceEtcdHasGoneBack`.

**Since closed** [by design](../a-restore-makes-a-new-cluster.md). A restore makes a new cluster, which refuses whatever was not stamped for it.
