# A sweep took a node past its container

**Found by** a model tester. Under a limit of 560 MiB, a node with one large table peaked at 774 MiB when it compacted.

**Cause.** The survey held every ID of a chain in a set outside the limit, and both the old and the new array when that grew.

**Fix.** An `IdShare` cuts the IDs by hash into up to 16 shares, so that a set takes about a sixteenth of the node's rows and indexes. The set has a fixed size. The peak is now 597 MiB.

**Not chosen.** Leaving the first layer out of the set bounds nothing once the later layers are large. Asking the limit first would stop compaction on just the nodes that are full.

**Cost.** A table that fills most of a node has its IDs read three or four times, at 64 bytes a row. **Test.** `Footprint.ASweepDoesNotHoldAllOfATablesIds`.
