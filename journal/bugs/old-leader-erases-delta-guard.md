# An older leader erased the guard on deltas after a recovery

**Found by** a model tester. During an upgrade a loss was accepted, then etcd was lost and an older controller led. Even after every controller was upgraded, a delta for the lost rows was published without `--base`.

**Cause.** The older leader saved the catalog without `resumed_at`. Lost fields were made up for only in a catalog that came from a node.

**Fix.** A leader that finds no `resumed_at` puts it above the retained versions that the lineage shows to be from before a recovery.

**Wrong guess.** To treat etcd's catalog as a node's. That would have refused a delta, and aborted a rollback, in upgrades that had lost nothing.

**Cost.** After an upgrade, a delta needs `--base` if a version from before an earlier release's recovery is retained and the table has not changed since.

**What is left.** The older controller takes such a delta while it leads. A table is not guarded if every version from before the recovery that had it is retired. `KnownGapTheOlderLeaderItself…` and the next in `RestoreEvidence` pin both, with today's rule on a catalog that lacks the field. The first was also shown with the programs of `6ff5b9c`.

**Test.** `RestoreEvidence.TheGuardOnDeltasOutlastsALeaderOfAnOlderRelease`.

**Since.** What was left for upgrades needed a server of `6ff5b9c`, and those are [now refused](../level-four.md).
