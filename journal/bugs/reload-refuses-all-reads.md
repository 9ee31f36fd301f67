# Mending one row refused every read of the table's copies

**Found by** a model that read the documents. For a last replica it was an outage as long as the load.

**Cause.** The scrub knew only that a table's digest was wrong, and not which row, so the copies were withdrawn first.

**Fix.** Lookups now [notice the damage themselves](../checking-memory.md). The table is loaded beside the damaged one, which serves until then.
It is still withdrawn first if the memory limit has no room for both, or if the digest is wrong although every check holds.

**Tests.** `FlippedBit.LeavesTheOtherRowsServedWhileTheTableIsLoadedAgain`, and the two after it.

**Cost.** The table is in memory twice for a moment, within the limit. A load that finds no room is begun again.
