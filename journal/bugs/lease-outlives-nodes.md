# A router gave cached rows after every node had stopped

**Found by** the checker's runs, and then by a model tester: for 0.86 s after every node was killed, a router answered, unmarked. The promise is that a reader that reaches no node fails.
We first changed the promise to "for a second", which fixed nothing. It is back as it was.

**Cause.** Only requests for a view showed that the nodes were gone, and only after a second with no answer. The threads that answer lookups had seen every connection close, and were not asked.

**Fix.** A lease vouches for a batch only while its thread is connected to some node. Otherwise the batch waits for a node's word, or fails. It costs one flag's test for each batch.

**Left.** Nodes that fall silent, with their connections open, look like nodes that were not asked. For up to a second the router still gives cached rows. They are of the current version, since a publish outwaits the lease.
Only asking a node for every lookup would show it, and sparing the nodes that is what the cache and the lease are for.

**Tests.** `LeasedRouterTest.ItGivesCachedRowsOnlyWhileItIsConnectedToSomeNode`, and `KnownGapItGivesThemThoughEveryNodeHasFallenSilent`.
