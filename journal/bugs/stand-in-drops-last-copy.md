# A stand-in deleted a shard's last copy

**Found by** a model tester of partitions. A spare served the shard alone, and deleted it when the leader got its proof back.

**Cause.** Only a repair note had taken back the spare's earlier release, and the next save did not have the note.

**Fix.** [The gate before deletion](../a-gate-before-deletion.md). The leader lists the spare again, and a note now ends a release on the node too.

**Test.** `NodeDiskTest.AReleasedCopyStaysUntilEveryReplicaConfirmsItsOwn`, `Membership.AReleasedNodeThatStillHasItsCopyIsListedAgainWhenAReplicaLacksIt`.

**Cost.** See there.
