# A flipped bit stopped a repair by difference, and the source never noticed

**Found by** a model that attacked [the checks of memory](../checking-memory.md). No row was wrong.

**How it showed.** A bit flipped in an ID that a delta had added. A replica that had missed the delta failed its digest at every try.

**Cause.** Only a whole scan verified its table first. A difference took the damaged ID as it was, found no row for it, and sent a delete. With a damaged index, the comparison could also spin for ever.

**Fix.** Each scan verifies the table and its base before it orders the IDs. The node then checks both copies, and mends the damaged one.

**Test.** `FlippedBit.InEitherVersionEndsAScanOfTheirDifference`.

**Cost.** The source of a repair by difference reads both versions of each changed table once, and not just the pages that differ. Not timed.
