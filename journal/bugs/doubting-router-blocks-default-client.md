# Default clients failed for as long as their routers had not heard of a version

**Found by** a model tester, who cut off a zone with all the routers and one replica of each shard, and then published. Clients that reached every node lost up to all of their small lookups: "version 2 is not published". Earlier releases do the same.

**Cause.** Such a router still reaches nodes, so it says that it is healthy. The client went round routers that lacked a shard, but took a refusal of the version or model for a moment's lag, however long it lasted.

**Fix.** For each version, a thread notes when the first call left that the routers refused so, and forgets it when one answers. A refusal 750 ms or more after that begins a [detour](../../docs/internals/read-policy.md).
That is more than the 500 ms after which a router with a leader calls itself stale, and less than the 875 ms for which it holds a call with a deadline of 1 s.
A cached lookup's question counts too, so that there are connections to nodes which can vouch for it.

| Option | Verdict |
|---|---|
| Leave at the first refusal by all routers | Rejected. A new model or a retired version is refused at once, so a whole fleet would dial every node. |
| Let the router's health say that it doubts | Not tried. It would also send away the readers of models that it serves well. |

**Cost.** If all of a client's routers lag for 750 ms, it calls the shards for 15 s. Each routed batch costs one more search in a small map.

**What is left.** Lookups with short deadlines fail in the first 750 ms. Then one waits or fails each time that the routers are tried again, as when they lack a shard.
Over 20 s, the tester's clients now lose 0 or 1 of 53 lookups at a deadline of 1 s, and 3 or 4 of 63 at 100 ms.

**Tests.** `RouterBehindTest`.
