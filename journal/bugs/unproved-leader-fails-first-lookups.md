# While every node was in doubt, a default client's first lookups failed

**Found by** a model tester of [the fix for a leader without proof](unproved-leader-ends-pairs-cut-off.md), which caused it. Two replicas of each shard were paused, and the leader was restarted.
Each new default client's first lookup failed with "only a cut-off server answered in time", so a short-lived one never read.

**Cause.** The client dialled the nodes only once a router had doubted a lookup. [A doubted word does not do](handshake-outlasts-doubt.md) while a first dial is under 250 ms old, and the paused nodes neither answered nor refused.

| Option | Outcome |
|---|---|
| Undo that fix, or make do while dials are open | Rejected. Each brings back a stale answer. |
| Always dial the nodes when connecting | Rejected. A fleet behind routers would dial every node. |
| Dial them when connecting, if a server has said that it may be stale and no node has said otherwise | Chosen. |

**Fix.** `Connect()` then waits until each dial has succeeded, has failed or counts as silence. Of 10 first lookups, all failed before, and none does now.

**Cost.** In that state, and beside a silent node, connecting takes 260 ms longer. The client keeps those connections, as it would have after its first lookup.

**Left.** A client that was connected before the doubt began, or has too few descriptors for the nodes, still loses its lookups with short deadlines for 250 ms, once. It cannot tell a paused node from one that is about to give a newer version.
`DialledOpinionTest.KnownGapThoughThatOneIsPaused…` pins that.

**An attempt at it,** in `experiments/last-outages`, made do with the doubt once any node had doubted too. In 600 seeds of the partition simulation, 22,002 lookups missed their deadline in place of 22,593.
But the first node to greet is the nearest, and may be cut off with the router, so it brings back [the stale answer](handshake-outlasts-doubt.md) while sound nodes are in reach. `ButNotWhileAnotherIsStillBeingDialled` fails with it.
Until the deadline the two runs are the same, so one of them must lose.

**Test.** `Paths.AClientDialsTheNodesAsItConnectsOnlyIfAllAreInDoubt`.
