# A restart kept an index for each retired branch point

**Found by** a model tester. With 14 held deltas, a node that ran in 489 MiB restarted with 732. [An earlier fix](restart-multiplies-memory.md) left this.

**Cause.** The loader builds a table wherever chains part, and kept them all to the end. Their pages then stayed in the arena as spares.

**Fix.** A fork goes once it is the nearest to no chain that is yet to come, and a load ends by giving back the spares. The restart now peaks at 487 MiB, at no cost.

**Test.** `Footprint.ARestartKeepsNoIndexOfTheVersionsFromWhichHeldOnesBranched`.
