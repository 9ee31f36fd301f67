# A rollout put a whole shard behind a firewall

**Found by** a model tester of [the routers' calls](hole-between-readers-and-node.md). Each node came back where no router could reach it, and `safe-to-stop` passed all three within 2 s. An election also let a waiting loop past a hole that was already known.

**Cause.** A node counted until the routers had missed it three times, which starts again with each process and each leader. A new leader also took the routers that it had yet to hear for none.

**Fix.** If the catalog lists routers, a node counts for `safe-to-stop`, and lets other copies go, only once their call to its process has ended without a miss. A new leader gives them 3 s to report.

**Cost.** `safe-to-stop` waits for one more call after each restart and election. If the routers reach no node at all, it waits for three misses of each.

**What failed.** The first fix looked for routers in the catalog that the leader edits, which is empty until it has proof. So a new leader still took them for none, and passed every node.
The test missed that, since its fake cluster reported a miss even with no router up. We saw it when the test passed with the wait taken out. The fake now follows the real service, and the leader waits whether or not it knows of routers.

**What is left.** A router that gives no verdict lets the node count until the next call, up to 30 s later.

**Test.** `UnreachedNode.LetsNoOtherStopBeforeARouterHasReachedItsProcessUnderThisLeader`.
