# A leader that could call nobody for a while gave a healthy shard's seats to empty spares

**Found by** a model tester of [an earlier fix](unreachable-node-counts-as-copy.md), which caused it. The leader had no descriptors for 100 s.

**Cause.** One answer at any time in the term let misses count against every node. Afterwards, each spare that answered first took the seat of a replica that had not been called again yet.

**Fix.** A node's misses count only from when another node has answered since they began. At its first miss the leader calls another, to find that out.

**Test.** `UnreachedNode.IsNotBlamedForATimeInWhichTheLeaderReachedNobody`.
