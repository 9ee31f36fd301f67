# A local cluster's etcd members diverged after two were erased

**Found by** a model tester. In 7 of 15 rounds the survivor and the two new members held different keys for good, so two controllers could both lead, and publishes failed.

**Cause.** The survivor was killed, and started with `--force-new-cluster`. It is inferred, not traced, that this drops log entries which its own store has applied, and the others then replay the shorter log.

**Fix.** The survivor is erased too, and the three found an empty etcd. The nodes have the catalog.

With the first form of this fix, `cluster up` failed once in the tester's 30 rounds. By the code, an erased member that was already asking to rejoin could get into the new cluster that way,
and leave its invitation for the next round. It now waits for the invitation.

**Test.** `test_the_last_etcd_member_with_data_starts_over_with_the_others`.
