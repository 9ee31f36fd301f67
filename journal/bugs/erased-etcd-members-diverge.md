# A local cluster's etcd members diverged after two were erased

**Found by** a model tester. In 7 of 15 rounds the survivor and the two new members held different keys for good, so two controllers could both lead, and publishes failed.

**Cause.** The survivor was killed, and started with `--force-new-cluster`. It is inferred, not traced, that this drops log entries which its own store has applied, and the others then replay the shorter log.

**Open.** Erasing all three folders avoids it.

| Option | Verdict |
|---|---|
| Erase the survivor too, and found an empty etcd | Built, and undone. `EtcdTest.ErasedMembersRejoinAndKeepTheData…` rightly demands that one disk keeps the data. `cluster up` also failed once in the tester's 30 rounds. |
| `etcdctl snapshot restore` from the survivor's store | Not tried. It is etcd's own cure, but a local cluster would need one more program. |
| Stop the members gracefully | Not tried. It would not help after a crash. |

**Test.** `test_two_erased_members_get_all_that_the_survivor_has` is expected to fail, when it meets the race, as it did in 3 runs of 7.
