# Nobody led on a mirror of etcd

**Found by** a model tester of the software around Sheaf. `etcdctl make-mirror` copies the leader's key without its lease, so it never went away.

**Fix.** A candidate replaces a leader key that has no lease, on the condition that it is unchanged. Controllers' notes without a lease are ignored too.

**Test.** `CatalogStore.AMirrorsLeaderKeyAndNotesHaveNoLeaseAndAreIgnored`.
Seen to fail in a build with the fixes taken out.

**Cost.** None.
