# Restored nodes deleted the restored rows

**Found by** a model tester of moves and restores. After a restore from snapshots beside a running etcd, every node deleted its only copy.

**Cause.** The newer catalog had retired that version, and nothing asked whether its successor existed.

**Fix.** [The gate before deletion](a-gate-before-deletion.md). The rows stay, and `status` names the nodes. They are not served: the catalog still calls them retired.

**Test.** `NodeDiskTest.ARestoredNodeKeepsARetiredCopyUntilSomeNodeHoldsTheCurrentVersion`.

**Cost.** See there.
