# An unsafe etcd release only warns

**Found by** a model tester of the known limits, by reading.

**It is no bug in what Sheaf promises.** Those releases can lose commits, or let members differ. To a controller that is a restored etcd, or two etcds, and it trusts neither: a save is on the witnesses before
it goes to etcd, and each leader needs their proof. The simulation injects both faults. A garbled catalog fails its checksum, and controllers stay out of the election until etcd is erased.

Refusing to lead would stop publishing on a running cluster at the upgrade, to guard against a fault that is already masked. Like any old backup, such an etcd is not masked [beside an equally old disk](old-witness-and-lost-etcd.md), which is why `status` warns.

**Tried** on etcd 3.4.16, from conda-forge. `status` gave its warning.

| Run | Outcome |
|---|---|
| The outside checker on 2 shards, with rollouts and each disaster: 54 faults, 391,675 lookups | Every rule held. |
| Members killed 105 times while they defragmented, under three publishers | All 215 confirmed deltas were served, each under its own number. |
| The members split by `--force-new-cluster`, each with its own controller and publisher, and controllers paused in turn | Two members went on, to revisions 382 and 555; the third did not answer, for an unknown reason. All 138 confirmed deltas were served, each under its own number. 13 others were given up after 15 s. |

The release's own defect did not show: after the kills, the members' revisions agreed. So the last run made them differ by force. No 3.5 release was run.
