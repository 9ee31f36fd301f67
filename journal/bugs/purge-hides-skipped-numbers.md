# A purge briefly stopped a node from noticing readers of lost versions

**Found by** a model, by reading.

**Cause.** One callback both read the clock and set the skipped numbers from the catalog that it was given. The purge wanted only the clock, and passed an empty catalog.
Until the next heartbeat, a reader that named a lost version was noted only if no other named a higher number.

**Fix.** They are two callbacks, and the clock's takes no catalog.

**Test.** `NodeUpkeepTest.APurgeDoesNotHideTheSkippedNumbersFromReaders`. It uses the new callback, so it was not run on the old code.
