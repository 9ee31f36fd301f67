# `drain` and `safe-to-stop` approved the node with a shard's last copy

**Found by** a model tester of the operator's tools. Two replicas had lost their disks, and the third could not read its segments for a while. It was called drained, and was erased.

**Cause.** A copy that was set aside was reported as lacking, and a draining node [is released](drain-waits-for-lost-version.md) from what it lacks.

**Fix.** A published copy that is on disk but not loaded, or that an unread list may name, is reported as failed. So it is released only once the replicas have it, and `status` gives the node's problem.

**Test.** `NodeDiskTest.ACopyThatCannotBeReadIsNotReportedAsLacking`.

**Cost.** If that copy is the last and is truly damaged, the drain waits until its version retires.
