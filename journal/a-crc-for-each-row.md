# A CRC for each row

2027-01-08

## Problem

A row in a node's memory had [one parity bit](checking-memory.md). Two flipped bits passed it, as did half of all wider damage, and the row was served until the hourly scrub.
That was a wrong answer that we knew how to notice. Parity had won only because it took no memory.

## Decision

| What | Before | Now |
|---|---|---|
| A slot | A parity bit, in its bucket | CRC-32C of the ID and the row, after them: 4 bytes, or 5% at 64 B and 1.5% at 256 B |
| A bucket | A parity bit | The 15 bits that the slots gave back make it 16: the exclusive or of its words |
| The directory, extents and view | A parity bit each | The same |

A bucket's wider check is free, and its update is simpler. It notices any damage within 16 neighbouring bits, and all but one in 65,536 of random damage. It misses two flips that are a
multiple of 16 bits apart. A CRC would notice those, but a check must be changed by the difference, so that damage never gets a fresh one, and that would be two CRCs for each insert. It was not built.

## Tables that used to fit

A table that filled 95% of a node's limit was at first refused, although it still fitted. Every draft reserved 10 bytes a row for the index, which only a delta that doubles its table needs; a new index takes 6.5.
The difference is now reserved for deltas alone. So a whole table reserves `R + 18.6` bytes a row, against `R + 18` before. `sheaf plan` had relied on that slack for a delta's copy of the index, and now counts it.

## Cost

`time_gather SHARDS ROW_BYTES CALL_SIZE 1024`, in ns an ID for the newest version. `02eaaec` and `d95a704` ran alternately on an otherwise idle AMD EPYC. *Folded* uses carry-less multiplication
with AVX-512 from 192 B up, and *plain* one `crc32` instruction for each 8 bytes. Below 192 B they are the same code.

| Rows; IDs a call | Parity | Folded | Plain |
|---|---|---|---|
| 64 B; 400 | 57; 68; 58 | 64; 67; 64 | 65; 85; 65 |
| 128 B; 400 | 66; 66; 65 | 87; 86; 88 | 87; 86; 88 |
| 256 B; 400 | 85; 88; 87 | 151; 146; 152 | 148; 148; 153 |
| 64 B; 4,000 | 36; 49; 35 | 40; 38; 50 | 43; 42; 53 |
| 256 B; 4,000 | 80; 88; 81 | 104; 106; 110 | 110; 105; 104 |
| 1,024 B; 400 | 220; 222; 224 | 309; 302; 306 | 317; 335; 318 |

The store's CPU for a rebuild of 500,000 rows went from 47, 47 and 62 ms to 38, 35 and 44 (`time_deltas 500000 64`).

## Wrong guesses

- **That folding would hide the cost.** In a loop that only gathered rows of 256 B, parity had taken 12 to 15 ns, the plain CRC 24 to 37, and the fold 12 to 19. In the real gather the fold gains
  nothing at 256 B, and 3 to 10% at 1,024 B. It stays for the long rows.
- **That the rest was a missed prefetch.** One was missed: a slot is now aligned to 4 bytes, and one in eight spans a line that was not asked for. `a55a305` mends that, but the gap at 256 B stayed.
- **That checks which wait for memory hold up the prefetches behind them.** Checking a window's slots in a loop of their own, after the copies, was no better.

The last two were timed on a host that was visibly busy, at 256 B and 400 IDs:

| Parity | No check | Folded | Plain | Folded, afterwards | Plain, afterwards |
|---|---|---|---|---|---|
| 152; 102; 103 | 181; 131; 114 | 235; 175; 194 | 213; 213; 162 | 231; 170; 198 | 249; 135; 229 |

So a row of 64 B costs about 7 ns more, or 28 us for a request of 4,000 IDs. One of 256 B costs 25 to 60 ns more, several times what its 35 instructions should, and why is not known.
A quiet processor with counters should tell. Several rows' chains side by side are the next thing to try.
