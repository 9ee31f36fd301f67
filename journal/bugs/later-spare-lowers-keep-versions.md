# A spare brought a lower `keep_versions` into a restore, which retired restored versions

**Found by** a model tester, by reading [an earlier fix](later-spares-block-restore.md), which caused it.

**How it showed.** Five versions were restored. The spare's disk was from just after `keep-versions --set 4`, before anything had retired. Version 1 retired after the restore.

**Cause.** The spare's catalog had the same versions, so it passed for harmless.

**Fix.** It must not keep fewer either. A higher count is heard, since a new leader may raise it.

**Cost.** A restore that needs such a spare's vote takes `--accept-loss`.

**Left as it is.** Later limits on callers still come in. They delete nothing and can be set again, while a refusal can hold up the restore. `RestoreEvidence.KnownGapASpareBrings…` pins it.

**Test.** `RestoreEvidence.ASpareThatKnowsOfALowerCountToKeepRetiresNoRestoredVersion`.

**Since closed** [by design](../a-restore-makes-a-new-cluster.md). A restore makes a new cluster, which refuses whatever was not stamped for it.
