# A router that was in doubt had the last word

**Found by** a tester, which is a model, after [routers began to pass on their nodes' doubt](cut-off-together.md).

**How it showed.** A replica of each shard and one of two routers lost the other servers. After a rollback had returned, 8 or 9 of 24 clients that reached every server got the withdrawn
rows from their caches. With two of three routers cut off, uncached rows were stale too.

**Cause.** A batch put at most one question to routers. For a wholly cached lookup, that was the question that met the doubt. Nor did it wait for the routers and nodes that the doubt made it dial.

**Fix.** A second opinion has its own candidates: servers that have not doubted this batch, and are usable or being dialled. The batch asks until one is sure, none is left, or its time is nearly up.

**Cost.** While every server is in doubt, a lookup may wait for a connection. If the dial fails, it waits half its remaining time, and 1.5 s at most. Later lookups do not wait for that server.

**Tests.** `BatchRunnerTest.ACachedLookupAsksOneRouterAfterAnotherWhileTheyDoubt` and `BatchRunnerTest.AfterItsOnlyRoutersDoubtALookupWaitsForANodeThatIsBeingDialled`.
