# One more tiny model got idle routers killed, at every start

**Found by** a model tester, at 16 x 3 with 8 threads in 256 MiB: the 18th model of 8 KB. `cb1553f8` has it too. [Our own runs](../in-a-memory-cgroup.md) had many models, and few nodes.

**Cause.** Each thread of each model has a connection to every node, of 27 KB, which no budget counted.

**Fix.** `EngineRoom` counts them before a model starts. Caches give way first, then a further model gets one thread, and at last it is not served, as when threads are short. [The first version](router-still-killed-by-models.md) counted too little.

| Not taken | Why |
|---|---|
| Dial only for models that are read | It bounds nothing once they are read, and fails their first lookups. |
| Share links among models | The right design, but a link belongs to its thread's loop, so it means one engine for all models. |

**Cost.** A model that got one thread keeps it until the router restarts. Nodes that join later add links to running models, for which only the caches make room; a restart counts them.

**Test.** `SmallRouterTest` and `CachesGiveWayToEnginesAndConnections`.
