# A spare with 3% less memory lost to one in the wrong zone

**Found by** a model tester. A shard of 4 MB ended in one zone, beside idle spares of 62 GB in two others.

**Cause.** Being as large as the replicas outranked zones, and the spreader demanded it.

**Fix.** It is only a preference. See [One test of fitness](../one-test-of-fitness.md).

**Test.** `SpareSizes.AZoneComesBeforeMemoryThatTheShardDoesNotNeed`.
