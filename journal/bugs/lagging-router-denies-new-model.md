# A router that had been paused denied a published model

**Found by** a model tester of the clients. A router slept through a model's first publish, and then told gRPC callers `NOT_FOUND`, which they take for a drop and do not retry.

**Cause.** The checks of freshness were all in `Submit`, which a lookup of an unknown model never reaches. Any view proved the absence.

**Fix.** With no lease, the router first waits up to 500 ms for a node's view that was asked for after the lookup came. Without one it says `UNAVAILABLE`.
Saying that at once was simpler, but a dropped model would then look like an outage whenever the controllers are down.

**Cost.** With no lease, `NOT_FOUND` takes up to 50 ms longer. **Test.** `Routers.OneWithNoLeaseDeniesAModelOnlyOnANodesWord`.
