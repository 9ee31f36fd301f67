# The layout of the versioned index and rows

This describes the layout of d8e12f5. [A paged one](paged-layout.md) replaced it on 2027-01-07.

## Problem

Once requests share messages, most of a shard node's time goes on cache and TLB misses in the gather. The budget was 12
ns a row with cold caches. The layout also has to let versions share rows: one version in 1.35 times its row bytes at 64
B a row, a retained 5% delta in 15% more, and lookups after 24 deltas within 10% of fresh ones.

## Options

- **Slots** (`src/store`). One array for each table, with each ID beside its row, addressed by a perfect hash of 3.2 bits
  a row. A delta is an overlay behind a Bloom filter, until it is folded into a new array.
- **Buckets.** Each version has its own index of cache-line buckets, each with five IDs and five row numbers. Rows are
  aligned and shared between versions. A delta copies the index, and nothing is ever folded.
- **Split.** The same hash, with IDs and aligned rows in two arrays. It shows what the ID beside the row is worth.

`experiments/index-layout/run.sh` builds them. One thread sends calls to random ones of 60 shards (30 at 256 B) of
333,000 rows each, so rows are cold. The traffic leaves out the hottest 0.1%, which readers cache, and 2% of it has no
row. The rivals use the same prefetch pipeline as the store, and all answers are compared.

Times are ns of CPU an ID, for **calls of 1,000 / calls of 50**: medians of nine alternating rounds on a 32-core AMD
EPYC (Zen 4) virtual machine. It was oversubscribed, at a load average of 45, and single rounds were up to 76% above the
median. Compare within a column. Memory is over the row bytes, with two versions retained after a delta.

| Layout | Memory, 64 B | 256 B | `kestrel`, 64 B | `flat`, 64 B | `kestrel`, 256 B | `flat`, 256 B |
|---|---|---|---|---|---|---|
| **Slots**, fresh | 1.17 | 1.06 | 10.3 / 18.6 | 21.0 / 35.7 | 31.9 / 28.2 | 39.7 / 34.4 |
| Slots, fresh, built a second time | 1.17 | 1.06 | 11.3 / 20.3 | 23.9 / 39.4 | 33.3 / 27.9 | 44.0 / 34.3 |
| Slots, after 24 deltas | 1.23 | 1.12 | 12.3 / 21.4 | 22.7 / 44.1 | 34.7 / 28.5 | 44.1 / 34.3 |
| Slots, 5% overlay | 1.23 | 1.12 | 18.0 / 27.2 | 34.7 / 50.6 | 39.4 / 37.6 | 48.2 / 50.2 |
| Slots, 0.2% overlay | 1.17 | 1.07 | 16.7 / 27.8 | 32.4 / 59.8 | 37.3 / 36.0 | 46.8 / 48.2 |
| Slots, no prefetch | 1.17 | 1.06 | 56.0 / 67.1 | 83.1 / 142.4 | 92.1 / 103.0 | 109.2 / 122.0 |
| Split, fresh | 1.17 | 1.06 | 11.3 / 18.3 | 25.2 / 36.5 | 32.6 / 26.8 | 40.9 / 33.8 |
| Buckets, fresh | 1.33 | 1.08 | 16.3 / 23.2 | 36.1 / 50.2 | 34.7 / 32.6 | 47.1 / 43.1 |
| Buckets, after 24 deltas | 1.73 | 1.23 | 18.7 / 26.4 | 40.0 / 56.8 | 38.0 / 33.4 | 47.0 / 43.9 |

At a load average of 18, the first two `kestrel` figures for slots were 8.3 / 16.6. The 12 ns budget is met in
large calls on `kestrel`. On `flat`, whose rows are colder, rounds in other runs were as fast as 11.5, and here it is missed.

## Choice

Slots. With 64 B rows, buckets take 1.6 to 1.7 times as long in large calls, and they miss the memory target: the second
index makes a retained delta cost 29%. I put the time down to a bucket being a miss to memory before the row's, where
the hash's pilots, 133 KB a node, are often cached. With 256 B rows the gap is 9 to 25%, as copying takes over.

Split ties with slots. A 72-byte slot always spans two cache lines, so "one miss a row" was never true: the ID beside the
row buys adjacent lines, and that is worth little here. I kept the single array because it is no slower and has one
address a row.

After 24 deltas the arrays are laid out as fresh ones are. They measure 0 to 24% slower than the first fresh build, but
so does a second fresh build, by up to 14%. [A closer comparison](gather-limits.md) finds no difference.

## What I had wrong

**The prefetch hint mattered more than the layout.** In the first run all three layouts took 20 to 22 ns, which
suggested a shared bottleneck. A bare loop over random 72-byte slots in 1.4 GB took 15 ns with the default prefetch,
into L1, and 7 ns with a prefetch into L2. L1 seems unable to await enough lines at once. On `kestrel` with 64 B rows,
in calls of 1,000:

| Gather | ns an ID |
|---|---|
| No prefetch | 42 |
| Into L1, 32 IDs ahead | 22 |
| Into L2, 32 ahead | 11 |
| Into L2, 64 ahead | 10 |
| One rolling pipeline, in place of a pass for pilots and one for rows; row size fixed at compile time | 8.2 |
| The same with the row size read at run time, as for tables of mixed sizes | 9.5 |
| 128 ahead, or compiled for AVX2 | 8.5, 7.9 |

With 256 B rows, a second prefetch into L1 four IDs ahead, of the slot and of its place in the reply, took 36 ns to 26.
AVX2 alone gave 33 and AVX-512 29, so the gather has no processor-specific code.

**An overlay is not nearly free.** I planned to fold once an overlay reached 2% of its table. But a 0.2% overlay costs
almost as much as a 5% one, about half as much again as none at 64 B: the price is in asking the filter for every ID. So
every overlay is folded, and only older versions keep one. The price is a copy of each table that gains or loses an ID,
however small the delta ([store-memory.md](store-memory.md)).

**GCC deletes a function that only prefetches**, unless it is inlined first. That briefly made both rivals look four
times slower than slots. The helpers are now `always_inline`.

## Limits

A table is sealed or folded in one step, during which the node's uploads wait. That is well under a second for the
tables above. For one table of 10 million rows on one node, a seal or a fold with new IDs took 4 to 8 s of CPU on the
loaded machine. Prefetching in the builder made no clear difference, and I removed it. Splitting large tables by hash
would bound the step and the spare memory that a fold needs. It is not built, and neither is laying rows out by
popularity.
