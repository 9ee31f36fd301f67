# Among survivors, an overloaded router failed snapshots that had their rows

**Found by** a model tester of [the fix for a snapshot's old doubts](snapshot-trusts-old-doubt.md), which caused it. Up to 30 of 160 lookups failed.

**Cause.** Snapshots now asked unhealthy servers again after 250 ms. But the rules for ceasing to wait for one looked at whether it had given an opinion on the current version, which a snapshot never asks.

**Fix.** For a snapshot, it is enough that the server has just said again that it is unhealthy. It waits for the shards of its batch's other lookups only if they are usable.

**Tests.** `RefusedOpinionTest`, which runs both kinds of lookup, and `BatchRunnerTest.ASnapshotDoesNotAwaitSuchAShardIfThatIsCutOffToo`.
