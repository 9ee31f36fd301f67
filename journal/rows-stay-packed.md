# Rows stay packed, and the gather's loop gets shorter

2027-01-10. Code: `src/store/gather.cc`, `pace_chooser.h`, `src/base/crc32c.cc`. Programs and losers: `experiments/row-layout`.

**The gather is 5 to 20% faster, which is not its floor.** It still takes about a third longer than its bare memory accesses on Zen 5. No other layout that we
could keep through deltas, with no more memory, beat today's even as a bound.

## The problem

The gather was [the largest part](where-the-time-goes.md) of a lean request: 175 us, where its layout's floor is 89. A prototype with aligned rows behind a perfect hash saved 74 us,
but was rebuilt whole for each version. Direct addressing could save at most 113.

## What each layout could gain

Before building a store, `bounds.cc` reduces each layout to its memory accesses, the comparison of the ID, the copy and the CRC. It has 20 or 30 shards of 600,000 rows
in 35 tables, over 1 GB in all. A call has 400 skewed IDs for any one shard, and other memory is read between calls. Layouts take turns.

Median ns an ID. Zen 5 is two runs on one core of a very busy machine. Zen 3 is the middle of three runs on a machine of its own, which agreed within 10% with 24 threads and 50% with one.

| | Zen 5, 64 B | Zen 3, 64 B: 1 thread | 24 threads | 256 B, 24 threads | Survives deltas? |
|---|---|---|---|---|---|
| The product at f33c41fc, at the better of two paces | 42.5; 66.6 | 56.3 | 70.8 | 147 | |
| **Today's: an index of 6.4 B a row, and slots of ID, row and CRC** | **26.4; 44.2** | **40.2** | **56.9** | **173** | Yes |
| The same, with no check | 18.5; 32.8 | 28.6 | 44.6 | 98 | |
| Aligned rows, with IDs and CRCs at the end of each 4 KiB | 28.1; 44.5 | 41.6 | 59.8 | 169 | Yes |
| Aligned rows, with IDs and CRCs in another array | 30.4; 55.8 | 40.7 | 62.5 | 171 | Yes |
| Aligned rows, with IDs and CRCs in an index of 18 B | 26.1; 50.4 | 29.1 | 40.5 | 143 | With more memory |
| A perfect hash of 0.4 B, and packed slots | 26.4; 40.5 | 32.7 | 47.3 | 160 | No |
| A perfect hash, aligned rows, and IDs apart: the prototype | 28.8; 48.6 | 34.8 | 52.5 | 163 | No |
| A perfect hash with a bitmap and an overlay: fresh | 46.0 | 39.4 | 60.6 | 174 | Yes |
| 40% of lookups in the overlay, as after two of `kestrel`'s deltas | 48.7 | 41.8 | 66.5 | 178 | |
| 90% | 53.9 | 46.8 | 74.4 | 187 | |
| No index, and packed slots | 24.7; 35.5 | 27.4 | 39.8 | 148 | No |
| No index, ID or check: one aligned row | 13.7; 20.9 | 13.8 | 20.5 | 61 | No |

The bounds ask for 16 slots at once, which is too many for 256 B rows on Zen 3. So compare that column's bounds only with each other.

- **Alignment alone gains nothing.** The ID and the CRC must be read from somewhere, and the slot's second line is the cheapest place.
- **The prototype's gain was mostly its loop.** Its layout is within 14% of today's either way. Its own first, looser loop had saved only 30 of the 74 us.
- **A perfect hash loses its gain to the first thing that a version needs.** The bitmap of replaced rows costs what the smaller index saves, and deltas replace the hottest rows first.
- **IDs in the index gain 28% on Zen 3, and nothing on Zen 5.** A delta of 5% copies every index page, so two versions would take 36 B a row beside the rows where they now take 25, and
  three 54 for 31. It is the layout to try if an index can ever be shared by versions.
- **Direct addressing has nothing to address.** Rows are hashed over shards, so a node's part of a dense table is not dense. It would need another placement, and the same overlay.

## The loop

About 60% of the samples are on prefetch instructions, which wait for walks of the page tables. Other instructions do not hide behind them: a loop that is 7 ns shorter when warm is 7 ns shorter when cold.

| Change | By itself |
|---|---|
| Four buckets share a check of parity. A bucket with no match takes a branch. A row is copied and checked in one loop. A doubt's slots are asked for at once. | Warm: 9.3 to 8.2 ns. Cold, at the old pace of 16: 5 to 10% at 64 B, and 8 to 15% at 36 B. These four were not timed apart. |
| A pace with bursts of 64 | Zen 5: a further 4 to 15% at 64 B, and 7 to 12% at 8 B. Zen 3 never wants it. |
| A pace that asks for slots one at a time, between copies | Zen 3: 6 to 10% at 64 B, and 11% at 1 KB. Zen 5 does not want it when cold. |
| A long row's CRC in three parts, without AVX-512 | 1 KB on Zen 5: 16 to 18% with it, against 2 to 5% for the loop with AVX-512, whose CRC is unchanged |

`duel.cc` links both commits' gathers, runs them on the same tables in random turns, and checks each answer. The table has the new time over the old, each at its best pace, for three runs.
Zen 5 is one core of a busy machine, where the old time for the first row was 22 to 37 ns. Zen 3 is 24 threads on a machine of its own, where it was 51 to 55.

| Row, and IDs a call | Zen 5 | Zen 5 without AVX-512 | Zen 3, before the even pace | With it, from `steps.patch` |
|---|---|---|---|---|
| 64 B, 400 | 0.81; 0.87; 0.89 | 0.92; 0.88; 0.91 | 0.96; 0.96; 0.98 | 0.90; 0.88; 0.87 |
| With 20% absent | 0.89; 0.86; 0.87 | 0.89; 0.93; 0.91 | 0.90; 0.91; 0.90 | |
| 64 B, 60 | 0.93; 0.94; 0.92 | 0.87; 0.93; 0.91 | 0.95; 0.94; 0.95 | |
| 64 B, 4,000 | 0.92; 0.91; 0.86 | 0.94; 0.98; 0.90 | 0.95; 0.94; 0.95 | |
| 8 B, 400 | 0.86; 0.89; 0.90 | 0.87; 0.91; 0.90 | 0.88; 0.89; 0.87 | |
| 36 B, 400 | 0.81; 0.80; 0.80 | 0.79; 0.76; 0.84 | 0.88; 0.88; 0.87 | 0.85; 0.84; 0.87 |
| 256 B, 400 | 0.94; 0.91; 0.92 | **1.04; 0.98; 1.05** | Void | Void |
| 1 KB, 100 | 0.95; 0.95; 0.98 | 0.82; 0.82; 0.84 | 0.94; 0.93; 0.94 | 0.83; 0.83; 0.82 |
| 8 to 512 B, 200 | 0.92; 0.90; 0.96 | 0.91; 0.86; 0.90 | 0.94; 0.95; 0.95 | 0.94; 0.94; 0.96 |

So 256 B rows gain nothing without AVX-512. The runs in a cluster were all overloaded: [a-calls-cold-hops](a-calls-cold-hops.md#in-a-cluster) has them. In the most even pair, the gather took 7% less at both 64 and 256 B.

## What failed

- **Other prefetches** (`prefetches.patch`, one run on Zen 5): first lines before the others, into the second-level cache, as not to be kept, and the reply ahead. All were within 7% at 64 B, and at least 8% worse than the best pace at 256 B.
- **Checking a burst after copying it** (`steps.patch`). The bound with no check is 12 ns faster though a warm CRC takes 3, so we guessed that the CRC's chain kept misses from overlapping. On Zen 3 the best of it equalled the best without.
- **The void figures.** On Zen 3, 256 B rows took twice as long as before. The duel compiles the gather with its CRC, so GCC left out the `vzeroupper` between them, which the product has.
  We take that for the cause, since the cluster showed no such loss. Rows below 384 B no longer make that call, but **the finished loop was not timed on Zen 3 at 256 B.**

## What stands in the way

Each ID touches two pages that the TLB lacks, and these hosts seem to map their guests in 4 KiB pages. Of the rest, a profile on Zen 5 gives 11% to hashing and directories, 10% to the 4% of IDs that are absent or not in their first
slot, and 20% to parity and tags. The checks are a promise, so they stay. No Intel processor was timed.
