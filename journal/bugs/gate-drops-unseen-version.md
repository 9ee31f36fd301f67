# A version that a node knew only as a candidate passed the gate before deletion

**Found by** a model that read [the gate](../a-gate-before-deletion.md), and shown with scripted nodes.

**How it showed.** A node sealed a copy and then heard nothing until that version had been published and retired. It deleted the copy although no node held the current version.

**Cause.** A candidate that left the catalog was taken for aborted.

**Fix.** It is taken for aborted only if its model's current version has a lower number. Otherwise it needs a successor like any retired version.
Asking that of every candidate would let aborted drafts fill the memory that a lost shard's cure needs.

**Tests.** `NodeDiskTest.ACopyThatWasPublishedAndRetiredUnseenStaysUntilSomeNodeHoldsTheCurrentVersion`, and the one after it.
