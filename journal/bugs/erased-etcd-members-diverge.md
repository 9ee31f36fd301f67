# A local cluster's etcd members diverged after two were erased

**Found by** a model tester. In 7 of 15 rounds the survivor and the two new members held different keys for good, so two controllers could both lead, and publishes failed.

**Cause.** The survivor was killed, and started with `--force-new-cluster`. That drops the entries which its log does not call committed, though its store may have applied them.
The new members then replayed the shorter log. This is inferred from when it fails: a pause of 0.3 s between the last write and the kill, in which the store is saved, makes it near certain.

**Fix.** That start also has `--snapshot-count=8`, so the survivor takes a snapshot at once. It then sends new members its store, and not its log.

| Option | Verdict |
|---|---|
| Erase the survivor too, and found an empty etcd | Built, and undone. `EtcdTest.ErasedMembersRejoinAndKeepTheData…` rightly demands that one disk keeps the data. |
| `etcdctl snapshot restore` from the survivor's store | Not built. It needs one more program, and loses the writes that only the log has. |
| Stop the members gracefully | Not built. It would not help after a crash. |

**Cost.** Until its next restart, that member takes a snapshot every few writes.

**Test.** `test_two_erased_members_get_all_that_the_survivor_has`, which failed without the flag.
