# Pins of tiny deltas got every replica killed

**Found by** a model tester. Nodes in containers of 256 MiB held 165 MiB, with 2,000 tiny tables. At about the 25th pinned delta the kernel killed all three, and no publish had been refused. `cb1553f8` has it too.

**Cause.** Each version has a record for each table, which takes several times as much memory decoded as stored. What a node keeps at rest is measured, and counts against drafts.
But a new catalog is decoded several more times on its way in, and those copies outgrew the margin of 16 MiB.

**Fix.** A node opens a publish only if its container has room for eight more decoded catalogs beside the draft. Drops, rollbacks and rebalances are exempt. [That proved too little](rollbacks-beside-large-catalog-kill-nodes.md).

**Cost.** A nearly full node with a large catalog refuses publishes, with `no_space`, until versions are unpinned. With 40 tables and 10 versions, the room is under 1 MiB.

**What failed.** Room for four passed the unit test, and the real nodes still died, at the 23rd pin. With eight the publish was refused in three runs of three, and the nodes peaked at about 245 MiB. The figure is measured, not derived.

With 2,000 tiny tables in 256 MiB, the 55th version was refused, and a spare in such a container peaked at 213 MiB. With the room for rollbacks that was added since, it is the 30th.

**What is left.** Only a draft's holders can refuse it, so a spare needs as large a container. [Controllers and routers](catalog-gets-controllers-killed.md) have a rule of their own.

**Test.** `NodeTest.ItTakesNoDraftWhileALargeCatalogWouldFillItsContainer`. It fails with no room, and passes with room for four.
