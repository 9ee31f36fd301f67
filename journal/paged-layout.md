# Versions that share pages

2027-01-07

[A smaller index](a-small-index.md) has since replaced the buckets, the uneven keys and the pages of one size.

## Problem

Until now a table was [one array under a perfect hash](index-layout.md), and a delta an overlay behind a Bloom filter. A
background *fold* then made the newest version a plain array again, and the older ones overlays on it. So at each cut-over,
somebody read through an overlay: the new version before the fold, and the old one after it. Every node did so at the same moment,
and the gather's cost rose by 30 to 70% just when the cluster had other work. A fold that added one ID also copied the whole
table, which took seconds and twice the memory.

## Design

Rows never move. Each version has a directory of 16 KB index pages, which it shares with its base until a delta touches them.
Every version is read by the same loop, and a cut-over changes nothing in memory.

| Choice | Instead of | Why |
|---|---|---|
| Eight 16-bit tags and 48-bit addresses in a bucket | Ten tags and 32-bit slot numbers | Rows can lie anywhere: tables of any row size share huge pages, uploaded rows stay where they arrived, and no address range is reserved. It costs about 3 bytes a row. |
| Asking the other versions when one is dropped | Counting each slot's users | A count would have to be raised for every row of a copied page. Comparing a page with its clones settles most rows without reading them. |
| Keys that are uneven on purpose | An even hash | With an even one, all of a growing table's pages split in the same delta. |
| One seed for a node | One for each table | A whole call is hashed in one vectorised loop, though its sections have about 11 IDs. |
| Freed pages wait for the next delta | Returning them | They would leave gaps between the rows, and be faulted in again. They are given up when a draft needs the room. |

Those five were settled by reasoning, and their alternatives were not built here. The files on disk are unchanged.

## Measurements

`experiments/paged-layout` runs both layouts in one process, in shuffled turns of 400,000 skewed IDs, 2% of them missing. *Dense* is
16 shards of 600,000 rows of 64 B in 35 tables. *Large* is one table of 4 million rows of 256 B. A delta replaces 5% of the rows
and adds 20 to each table.

Each shape ran on one core of its own 4-core AMD EPYC virtual machine, on a shared host. Those machines had no xxHash, so both sides
used a simpler checksum, which affects only the deltas' times. The old side was the last commit with that layout, with the
released bucket function.

Median time for calls of 400 IDs, over the old layout's fresh table, which took 26.5 and 25.5 ns an ID. There were 31 rounds, and
the quartiles lie about 0.2 either side for dense, and 0.08 for large.

| | Old layout | AVX-512 | AVX2 | SSE2 | Portable |
|---|---|---|---|---|---|
| Dense: fresh | 1.00 | 1.03 | 1.03 | 1.15 | 1.41 |
| new, at the switch | 1.39 | 1.11 | 1.04 | 1.07 | 1.46 |
| old, after it | 1.57 | 1.08 | 1.02 | 1.13 | 1.50 |
| new, after 24 deltas | | 1.10 | 1.05 | 1.16 | 1.37 |
| old, after 24 deltas | | 1.12 | 1.15 | 1.14 | 1.49 |
| Large: fresh | 1.00 | 1.01 | 1.10 | 1.26 | 1.39 |
| new, at the switch | 1.30 | 1.02 | 1.11 | 1.23 | 1.44 |
| old, after it | 1.33 | 0.98 | 1.11 | 1.29 | 1.43 |
| new, after 24 deltas | | 1.02 | 1.07 | 1.21 | 1.35 |
| old, after 24 deltas | | 1.00 | 1.09 | 1.25 | 1.31 |

Within one loop, every version is within 10% of the fresh one, but for one figure at 12%, which is inside the noise.

A second run, of 101 rounds, changed one thing at a time in the AVX-512 loop, on the version after 24 deltas. Quartiles lie
about 0.07 either side.

| | Dense | Large |
|---|---|---|
| The old layout: new at the switch; old after it | 1.61; 1.67 | 1.32; 1.29 |
| As first written: 64 IDs between stages, buckets fetched to L1, slots to L2 | 0.93 | 0.92 |
| 32 IDs between stages | 0.96 | 0.89 |
| 128 | 0.96 | 0.97 |
| Buckets fetched to L2 | 0.96 | 0.92 |
| All of a call's buckets fetched at once | 1.01 | 0.96 |
| Slots also fetched to L1, 8 IDs ahead | 0.96 | 0.91 |
| The reply not prefetched | 0.91 | 0.88 |
| **Slots fetched straight to L1** | **0.88** | **0.92** |

The last was kept. So was the reply's prefetch: this program's replies are warmer than a node's. At 25.2 ns an ID, 4,000 rows of 64 B
take 101 us. The loop is bound by its four cache misses an ID, and little is left in its arithmetic.

## What it costs

| | Dense: old | Paged | Large: old | Paged |
|---|---|---|---|---|
| A delta's seal and upkeep, median CPU ms | 96 | 18 | 1,898 | 102 |
| One version, MB | 44.8 | 53.8 | 1,090 | 1,123 |
| Two versions, while a reader holds the copy from before the fold | 94.1 | 66.5 | 2,290 | 1,243 |
| Two versions, after 24 deltas | | 80.8 | | 1,363 |
| Calls of 4 IDs, ns an ID | 121 | 154 | 97 | 100 |

- **Memory at rest is worse for short rows.** The index takes about 17 bytes a row against 3, so one version of 64 B rows needs
  1.40 times their bytes, and misses the old goal of 1.35. A 5% delta touches every page, so each retained version has an index of
  its own, and one more waits for the next delta: 2.1 times in all, where the old layout [rested near 1.3](store-memory.md). At 256 B it is 1.33.
- **Very small calls are slower,** by about 0.13 us each. The directory is one more dependent read, and nothing overlaps it.
- **Without AVX2** a fresh table is 15 to 40% slower than before.
- A table that loses most of its rows keeps their slots, so it is moved to a new arena once 60% are free. That is the only copy left.
  A long-held pin was not measured.
