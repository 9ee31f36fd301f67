# A router that the leader did not hear went on vouching for its version

**Found by** a model tester who went through the known limits. A router was cut off from the nodes and the controllers, a rollback returned, and the router's
clients got the withdrawn rows from its cache.

**Cause.** A publish waits for the routers that the leader hears, for at most 15 s. Every router nevertheless answered "this version is current" from its own
knowledge, to clients and to gRPC callers.

**Options.**

| Option | Outcome |
|---|---|
| Refuse once no node has answered for a second | Not enough: a router that only the leader has lost is a poll and a grace behind. |
| Refuse without a leader | Rejected: lookups must go on without the controllers. |
| Always pass the question on to the nodes | Rejected: an empty call for every cached batch, and nodes would end the routers' grace at each cut-over. |
| Pass it on unless a lease holds | Chosen. |

**Fix.** An answered heartbeat gives a router a `Lease` of 2 s from when it was sent, and a publish waits that long even for a router that the leader cannot call.
The lease is void after a lapse until the router has caught up, after 10 s of lag, and while no node answers. Without it, the router's own calls carry `kIfCurrent`, a
cached batch [asks a node](limited-caller-stale.md), and "superseded" is passed back to the client. No message changed.
The rules on lapses and lag [later gave way](router-trusts-cut-off-node.md) to terms that the leader sets.

**Tests.** `LeaseTest`, `Fleet.ARouterThatCannotBeCalledIsAwaitedUntilItsLeaseEnds`, and in `read_path_test.cc`
`ALookupGetsTheVersionThatTheNodesRequireThoughItsRouterHasNotHeard` and `OneThatNoLeaderHearsGivesItsOwnCallersTheVersionThatTheNodesRequire`.

**Cost.** With no leader, and for a router's first second, a wholly cached batch takes a round trip to a node. A publish within 2 s of a router's death waits out the rest.
