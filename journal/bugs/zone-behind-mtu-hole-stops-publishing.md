# A zone that drops large packets delays or stops publishing

**Still open. Found by** a model tester, as pauses of 19 s. We then dropped packets over 1,400 bytes between each of three zones in turn and the other two, six times. No answer was checked, and every publish was slow or failed.

| Runs | What happened | Cause |
|---|---|---|
| 3 | The version was published in about 1 s, and the command returned after 16 s. | The zone's node keeps reporting, in small packets, and never gets the catalog. By reading, it is not silent, so the publish waits out its limit of 15 s. |
| 3 | The publish failed after 30 s. | A leader's write to etcd got no answer, so it resigned, and the zone's controller won. That one [makes way](leader-behind-mtu-hole-keeps-lead.md), and can win again. |

By the logs, etcd held no election. Its heartbeats are small too, so it keeps a leader that cannot replicate, and a member that cannot pass a write on.

**Tried.** Nothing yet. The first needs a leader to know that a node which reports has no lease. For the second, controllers would have to move etcd's leadership, and avoid a member that takes only small writes.

**Way round.** Mend the MTU, or stop that zone's member and controller.

**Test.** `tests/bugs/test_etcd_leader_behind_hole.py` puts etcd's leader behind the hole, and is expected to fail. `Fitness.KnownGapANodeThatReportsButGetsNoCatalogDelaysNoPublish` pins the wait of 15 s.
