# One node of an abandoned history took every restored node out of service

**Found by** a model tester of the operator's tools, as a sibling of [old-disk-overthrows-restore](old-disk-overthrows-restore.md), which was mended only in the leader.

**How it showed.** A cluster was restored as the manual says, with one machine off. That machine booted while no controller was up. The restored nodes said that the cluster had left their history and gave no view,
and a new direct reader got the abandoned rows from the stray.

**Cause.** In gossip, the higher ballot won. The abandoned history had once accepted a loss, so its ballots were higher than the restore's.

**Fix.** Within one history a later catalog never has a lower version, so a peer with a higher ballot and a lower version is of another, and a restore goes on above the numbers that it leaves. Such a peer's catalog is now ignored.
That peer in turn gives no view and is not ready, unless a leader or its own witnesses bear it out. Readers order views in the same way.

**Wrong guesses.** Ignoring any other history while most witnesses agree would keep a forfeited majority in service after an accepted loss. Comparing `resumed_at` fails during an upgrade, when older nodes drop that field.

**What is left.** If `--next-version` was below the stray's numbers, its higher ballot still wins until a leader returns. `TwoHistoriesTest.KnownGap…` pins that.

**Test.** `TwoHistoriesTest.TheOneWithLowerNumbersFallsSilentWhateverItsBallot`.

**Since closed** [by design](../a-restore-makes-a-new-cluster.md). A restore makes a new cluster, which refuses whatever was not stamped for it.
