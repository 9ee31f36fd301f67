# Restored spares were refused, and the restore lacked witnesses

**Found by** a model tester of [an earlier fix](restore-misjudges-nodes.md), which caused it.

**How it showed.** Two replicas and two spares were restored, of five witnesses. A change of leader lay between the replicas' snapshots and the spares'. The restore never ended, and advised an empty etcd, which it had.

**Cause.** Any newer stamp made a node with no seat suspect, even one that differed only in its ballot.

**Fix.** The leader hears a node whose catalog descends from its own and has the same versions, holders, seats, deletions and next number. Equal versions alone would not do, since a drain lets nodes delete rows too. A stamp of the leader's own ballot is never suspect.

**Cost.** The leader keeps a copy of each suspect's catalog for its term. Spares that know of later data are still refused. If the restore needs their votes it takes `--accept-loss`, which the refusal now names.

**Tests.** `RestoreEvidence.SparesWhoseSnapshotsAreLaterByOnlyAnElectionAreHeard`, `SparesAreNotRefusedForWitnessingTheRestoreItself` and `ARestoreThatLacksSparesWithLaterVersionsGoesOnOnceTheirLossIsAccepted`.

**Since closed** [by design](../a-restore-makes-a-new-cluster.md). A restore makes a new cluster, which refuses whatever was not stamped for it.
