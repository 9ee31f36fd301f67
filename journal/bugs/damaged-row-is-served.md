# A row that was damaged in memory was served until the scrub found it

**Found by** a model tester of the store, who flipped a bit in a running node. It was a known limit.

**Cause.** A row had no checksum of its own, and a lookup copied it as it was. A damaged ID or index gave "missing". Caches kept either for an hour, and
could be damaged themselves. The scrub never read the copy of the small directories that lookups use.

**Fix.** [Everything on a lookup's path carries a check](../checking-memory.md). A node refuses the call with `corrupt`, and loads the table again. In a cache, a damaged row is a miss.

At first a cached row was verified only when its lookup was planned. A real router, waiting for a paused node, served a bit that flipped meanwhile. The row is now
[verified again](../checking-memory.md#the-second-check-of-a-cached-row) when the answer is made. That lookup fails with `unavailable`, and for the next one the row is a miss.

**Left.** Slots [now have a CRC](../a-crc-for-each-row.md). Damage to the index that keeps its parity is left to the scrub. [Requests and replies in passing](flip-in-passing.md), and the programs' other state, have no checks. Nor is a cached row verified
between its answer's delivery and the copy.

**Tests.** `FlippedBit.*`, which flip each bit on the path in turn; `RowFinder.ACachedRowWithAnyFlippedBitIsAMissAndIsNotCarriedOver`; `test_damaged_memory.py`;
`BatchTest.ACachedRowThatIsDamagedWhileItsLookupWaitsFailsOnlyThatLookup` and `PartlyCachedTest.ABitThatFlips…`.
`AScrubChecksTablesThatWereMovedAfterItsPassBegan` now damages its row after the move, since a damaged table is no longer moved.

**Wrong guess.** That lookups and edits are all that read an index. Reserving a draft's memory reads the directory too, and crashed in the first run of these tests.
