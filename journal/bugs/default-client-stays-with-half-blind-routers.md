# A default client stayed with routers that could not reach one shard

**Found by** a model tester. Every router was cut off from the replicas of one shard, which the client could reach. Small lookups with 1 s or 3 s failed, or came back
in part, for as long as the cut lasted. No row was wrong.

**Cause.** A client left the routers only if they were broken or slow. A router that lacks one shard says that it is serving. Its partial reply is quick, and its
`unavailable` was not counted at all.

**Fix.** A detour begins at once when every connected router has lacked rows of a call, or when the call fails for that reason. The lookup starts again on the nodes.
If they are only now being dialled it waits for that, which takes 250 ms at most. With little time left it keeps the routers' part or reason instead.

| Option | Outcome |
|---|---|
| Leave at one router's word | Rejected: one bad router would send every client to the nodes. |
| Only begin the detour | Tried. The first lookup of each client still failed or was partial, and for a quiet client that is most of them. |
| Always hear every router first | Tried. Lookups with 100 ms end before that, and in one run 106 of 107 failed. |
| Go by `unavailable` alone | Tried. Just after a silent cut the routers wait, and say `deadline_exceeded`. That now counts if over 250 ms are left, which takes a deadline of 2 s. |

On real processes, with 3 routers and 8 clients in each of two spells of 16 s, 589 lookups with 3 s failed or were partial before the fix, and none after it.

**Cost.** Beside a dead shard, default clients that need it connect to every node, within their limits on descriptors, and stay connected for 75 s after the last such lookup.
They call the nodes directly for up to 15 s after it returns. If its replicas are silent, a client's first partial answer comes about 0.3 s later.

**When a detour ended,** one lookup waited for the routers again, for up to 1.4 s, or failed. Now routers that have lacked a shard are *on trial*, until they have given about eight IDs for each shard.
Meanwhile a lookup that they keep for two fifths of its time, or 250 ms, starts again on the nodes if those are connected, and the detour resumes. In 46 s of a cut, with 100 ms, 3 of 2,135 lookups failed before, and none of 2,067 does now.

| Option | Outcome |
|---|---|
| Try the routers with a copy of a lookup, in the background | Not built. It needs a timer in idle clients, and a lookup that nobody owns. |
| A trial only after a detour for a lacking shard | Tried. Short lookups begin their first detour for slowness, so one still failed. |
| A trial after any refusal that blames a shard | Chosen. |

**Left.** With 1 s or less, the first few lookups after a cut can still fail, since the client has no connection to the nodes yet. So can those in the first 750 ms of a version that no router has heard of. Until then, both look like a moment's lag, at which a fleet must not dial every node.
`KnownGapTheFirstLookupOfAVersionThatNoRouterHasHeardOfFails` pins that.

**Tests.** `HalfBlindRoutersTest.*`.
