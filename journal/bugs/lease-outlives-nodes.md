# A router gave cached rows after every node had stopped

**Found by** the checker's runs, and then by a model tester: for 0.86 s after every node was killed, a router answered, unmarked. The promise is that a reader that reaches no node fails.
We first changed the promise to "for a second", which fixed nothing. It is back as it was.

**Cause.** Only requests for a view showed that the nodes were gone, and only after a second with no answer. The threads that answer lookups had seen every connection close, and were not asked.

**The first fix** let a lease vouch only while the thread was connected to some node. Nodes that fell silent, with their connections open, looked like nodes that had not been asked, so the router still gave cached rows for up to a second.
We wrote that off as the price of a cache, without trying the other way.

**Fix.** Every batch needs a reply from some node, and a wholly cached one asks for no rows, as a client's does. With the lease, any node's reply will do, whatever its health. That deleted the special case.
With every node paused, a real router answered 8 of 8 cached lookups before, and none now.

**Cost.** A router's batch that is wholly cached, or has no IDs, takes one empty call and its round trip, and feels that node's queue. A batch with one uncached ID costs what it did.
In 600 seeds of the partition simulation, whose lookups are tiny, calls rose by 6%, and failures for lack of time or servers by under 2%.

**Tests.** `LeasedRouterTest`.
