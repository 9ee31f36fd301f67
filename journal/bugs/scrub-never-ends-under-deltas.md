# Frequent deltas kept the scrub from checking memory

**Found by** a model tester of the store. A damaged row was served after three passes that counted as complete.

**Cause.** A table that retired during its check counted as checked.

**Fix.** The scrub holds the table, and finishes its check at once when it retires. Holding it at the usual pace would have kept its memory from the next draft.

**Test.** `Scrub.FindsDamagedMemoryThoughEachVersionRetiresBeforeItsCheckEnds`.

**Cost.** Once for each table and pass, an upload may wait for the rest of that table's check.
