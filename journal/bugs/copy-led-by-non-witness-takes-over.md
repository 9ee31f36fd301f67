# A restored copy whose first node was no witness replaced the live rows

**Found by** a model tester of [an earlier fix](staggered-copy-takes-over.md), which missed it. The live controllers were down, and a sixth node of the copy started 4 s before its five witnesses.

**Cause.** The guard looked for a witness that had moved. The copy's first catalog moved another node. Live nodes took it, asked that node at its new address, and believed all that it said.

**Fix.** The guard no longer looks for signs of a copy. A node believes those that it asks, so it must not let a stranger choose them. While its leader or witnesses bear it out,
it takes a caller's catalog with most of the same witnesses only if it knows every node and router in it, at that address. New addresses come from the leader, or from those that it asks.

**Rejected, untried.**

- Counting any member's move misses a new node, and a router, to which live readers would go.
- Taking no such catalog from any caller would slow the news of a version that only one node has heard of.
- Calling the caller back at its known address needs its name, which earlier releases do not send.

**Cost.** With no leader, a catalog that adds an address spreads only by asking: within a second from a witness, and more slowly if no witness has it.

**What is left.** The [open cases](restore-drill-takes-over-live-cluster.md) are as before.

**Test.** `RecoveredCallerTest.NoCallerBringsAnAddressToANodeThatHearsItsWitnesses`.
