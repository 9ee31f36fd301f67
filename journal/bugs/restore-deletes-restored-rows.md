# Restored nodes deleted the restored rows

**Found by** a model tester of moves and restores. After a restore from snapshots beside a running etcd, every node deleted its only copy.

**Cause.** The newer catalog had retired that version, and nothing asked whether its successor existed.

**Fix.** [The gate before deletion](../a-gate-before-deletion.md). The rows stay, and `status` names the nodes. They are not served: the catalog still calls them retired.

**Test.** `NodeDiskTest.ARestoredNodeKeepsARetiredCopyUntilSomeNodeHoldsTheCurrentVersion`.

**Cost.** See there.

**Left.** If only some shards' snapshots have the successor, those delete the retired version, which was the only whole one. The catalog had retired it, so it was no longer owed.
`test_snapshots_of_different_moments_keep_the_only_version_that_they_have_whole` is expected to fail.

Two fixes were built, and run on two real shards with `keep_versions = 1` and memory for two and a half versions.

| Option | Outcome |
|---|---|
| Keep it until every shard confirms the successor | Failed. The rows stayed, but the full publish that cures the lost shard got `no_space`. Without the change it succeeds. |
| The same, unless a draft is open | Failed. The cure went through, but a draft that was only begun and cancelled deleted the rows. |
| Free its memory, and keep its files until the disk is full | Not built. Like the others, it has each node ask every shard before it deletes a retired copy. |

**Since closed** [by design](../a-restore-makes-a-new-cluster.md). A restore makes a new cluster, which refuses whatever was not stamped for it.
