# A node that was paused for just over a second served withdrawn rows

**Found by** a model tester of the core, after a rollback.

**Cause.** A node [doubts itself](woken-router-and-node-serve-old.md) after a pause of 1.5 s, and the leader gave up on it after 1 s. When the node then heard of the version, it gave its clients a fresh grace.

**Fix.** The leader waits for a silent node for [its lease](node-just-cut-off.md), which is longer. A confirmed version is overdue at once, so it gets no grace.

**Test.** `LeaseTermsTest.APublishOutwaitsASilentNodesLeaseAndLeavesItNoGrace`.
