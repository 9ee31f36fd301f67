# An uploaded draft failed when its shard passed to other nodes

**Found by** a model tester. Hosts had a draft's rows, the replicas took the shard over, and a delta to another table came first. The commit failed with "0 durable replicas".

**Cause.** No node had both the rows and the new base.

**Fix.** Sealing makes the draft's holders fetch the base, and the commit waits while they advance. See [Holders pass from version to version](../inherited-holders.md).

**Test.** `Handover.TheHoldersOfADraftsRowsGetItsBase`.
