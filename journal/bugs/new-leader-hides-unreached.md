# A new leader that reached no node counted every shard as available

**Found by** a model tester of [an earlier fix](all-unreached-look-healthy.md). All nodes reported but took no connections, and `status` counted the shard as unavailable. After the leader restarted, the counts and their gauges were 0 for good, while every lookup failed. The warning that names the nodes stayed.

**Cause.** A leader held missed calls against a node only once some node had answered it, since a firewall may keep controllers from calling any. Each leader starts with no answers.

**Fix.** A node's heartbeat says when such a firewall is no explanation: some leader has called its process, or its own call to its address fails. Three misses then count against it under any leader. No seat moves on this evidence.

| Option | Verdict |
|---|---|
| Count misses from the start | A sound cluster whose controllers may not call its nodes would page for ever. |
| Record in the catalog that some leader reached a node | Changes the stored format. |
| Heed the routers' failures | Routers would have to report whom they reach, and a cluster may have none. |

**Cost.** One byte in each heartbeat. A leader that may call no node takes sound ones for unreachable if an earlier leader could call them, or if they cannot call themselves either.
It then pages, and `safe-to-stop` and `drain` do not count them.

**What is left.** If every node restarts behind a firewall that admits only the node itself, and then the leader changes, that leader sees just what it would see if only controllers were barred. It only warns, unless [the routers miss the nodes too](hole-between-readers-and-node.md).

**Tests.** `UnreachedNode.IsNoCopyToANewLeaderThatReachesNobody`, `AddressGuardTest.*` and `test_a_new_leader_too_counts_shards_that_nobody_reaches_as_unavailable`.
`UnreachedNode.KnownGapIsACopyAgainToANewLeaderIfAllStartedBehindAFirewall` pins what is left.
