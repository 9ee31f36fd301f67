# A drain seated a spare that was cleared to stop

**Found by** a model tester. The shard then had no replica.

**Cause.** The same as in [reserved-spares-get-seats](reserved-spares-get-seats.md).

**Fix.** As there.

**Test.** `ReservedSpares.GetNoSeatAndNoCopy`.
