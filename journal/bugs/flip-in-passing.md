# A bit that flips outside the rows and the index is served

**Open in part.** It is what [the checks on a lookup's path](damaged-row-is-served.md) left. A model went through the memory that has none, by how much there is and how long it lies.

| Memory | Lies for | Verdict |
|---|---|---|
| An arena's free slots: 4 bytes for each replaced row | Until a delta needs them | **Fixed.** |
| An arena's other fields and extents: a few words for each block | The table's life | Left. An extent's parity reaches each view, which lookups verify. |
| A call, from its frame's check to the gather; a reply, from the gather to its checksum | Microseconds | Left. Sending each slot's CRC, which covers its ID, would let the reader check both. It changes the protocol, costs every reader a CRC for each row, and cannot vouch for a miss. |
| A reply or a cached row, from its last check to the caller's copy; a gRPC answer; the caller's own arrays | The lookup's time | No fix is possible. A later check only moves the last copy. |

**Why no fix is possible.** Take a run in which a check passes, and a second that differs only in a bit that flips just after it. Every instruction up to the check sees the same, and none after it looks. That holds for whichever check is last,
and the caller's own array always comes after ours. More checks shorten the time, which is microseconds already, and cannot end it.

**The free slots.** A flipped number made a delta write over a live row, with a sound CRC. Each number now has a parity bit, and damage stops the node, which then loads from its disk. That costs 3% of the list.

**Wrong guess.** That the overwritten ID would be called missing. Lookups notice another ID in the slot, and refuse. Only a new row of the same ID passed, and was served in the older version. The test's first form therefore showed no harm.

**Tests.** `FlippedBitDeathTest.InTheListOfFreeSlots…`, which gets a wrong row without the check. `FlippedBit.KnownGapInACallThatWaitsToBeServed…` shows what is left.
