# Beside a dead witness, one reboot stops publishing

**Still open. Found by** a model tester. One of three witnesses was dead, and the machine with the leader and a second one rebooted. A power cut that one witness does not survive has the same effect.

**Cause.** A restarted witness may have an old disk, so such an election [awaits every witness](../cold-starts.md).

| Way to narrow the rule | Why not |
|---|---|
| The witness that stayed up speaks for the dead one | It may have missed the last save. |
| An etcd that is in step does | A backup of the old disk's moment is in step too. `ColdStart.EtcdAndADiskOfTheSameMoment…` is that run. |
| Go on after `replace_after_s` | It forfeits a confirmed version with nobody told. |
| Drop a witness that has long been dead | [Built](../histories-that-look-alike.md#six-more-attempts). It can then no longer stand in when another dies. |
| No wait at all | Built earlier: 10 of 300 seeds with one old disk lost a version. |

**Way round.** `sheaf recover --accept-loss`, and controllers on other machines than the nodes.

**Tests.** `test_publishing_resumes_after_one_reboot_beside_a_dead_witness` and `test_publishing_resumes_after_a_power_cut_that_one_witness_does_not_survive` are expected to fail.
