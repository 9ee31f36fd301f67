# Read errors at a start deleted a shard's last copy

**Found by** a model tester of power cuts and disks. After 4 s of `EIO`, a node took a stale peer's catalog and removed the newest version's segments.

**Cause.** The unread catalog counted as none. The node held all that the stale one asked, so it gave up its unread list of copies.

**Fix.** [A failed read is not damage](../failed-reads.md). Such segments also need a leader with proof before they go.

**Test.** `NodeDiskTest.ReadErrorsAtAStartCostNothingThoughTheOnlyPeerIsBehind`.

**Cost.** They stay for up to an hour.
