# Keeping a node's memory level

This describes the layout of d8e12f5. [A paged one](paged-layout.md) replaced it on 2027-01-07.

## Problem

One version should take at most 1.35 times its row bytes at 64 B a row, a retained 5% delta at most 15% more, and both
should stay level over 24 deltas. A node of `kestrel` on 60 shards has 333,000 rows in 40 tables, from 5 KB to 3.4 MB
each. Rows should be in 2 MiB huge pages, so tables must share pages, and each is freed at its own time. One page is 10%
of this node's row bytes.

## Options

`experiments/index-layout/deltas.cc` follows one store on a real disk through a full publish and 24 deltas, with two
versions retained. It reports the process's anonymous resident memory over the row bytes. The store's own count is 1.167
when fresh and 1.23 after any delta, under every option.

| Allocator, on `kestrel` | Fresh | After 1 delta | Deltas 2 to 24 |
|---|---|---|---|
| First fit: reuse the lowest gap, free a page when it is empty | 1.21 | 1.50 | 1.41 to 1.92 |
| Runs, giving back the rest of the last page above 1/32 of the memory in use | 1.21 | 1.26 | 1.26 to 1.28 |
| **Runs, giving it back above 1/16** | 1.21 | 1.31 | 1.31 to 1.33 |

I wrote first fit first, expecting each folded table to drop into the gap left by the one before. The unit tests agreed,
because they read the store's own count. In fact small overlays and small tables settled in the gaps, and each kept a
page alive. On `flat`, whose tables are all one size, it stayed below 1.43, so that workload alone would have hidden
most of it.

Runs never refill a gap. A seal, or a round of folds, lays its blocks end to end from an empty page, and the pages of
the last round drain completely. Tables that outlive their neighbours are the remaining case. When gaps exceed a page
plus 3%, every table is moved by the code that folds.

Giving back the rest of a page turns the used part into ordinary pages. That part holds the last tables, which in
`kestrel` are small and heavily read. The gather seemed about 10% slower with the lower threshold, which is within this
machine's noise. Both thresholds meet the target, so I took the one that keeps more huge pages.

## The cost of folding

Moving tables has to be cheap for this to work. CPU time for one node, in ms:

| Step | |
|---|---|
| Full publish: append, seal | 14, 31 to 46 |
| 5% delta: append, seal | 1, 4 |
| Fold, building new perfect hashes | 20 to 30 |
| Fold, when no ID came or went: copy the array and overwrite rows | 5 |
| Compaction of the disk, every fifth or sixth delta | 21 more |
| Restart, two versions | 32 to 45 |

Copying every table into fresh huge pages still made a 5% delta cost over a third of a rebuild, against a target of a
fifth. So when no ID came or went, rows are now overwritten in place, once the older versions have their overlays and no
reader holds a snapshot from before. It is the one place where memory that readers share is written; `src/store/fold.h`
says why none can see it.

The disk goes from 1.13 times the row bytes up to 1.47, and back to 1.18 at each compaction.

## The rest of the process

A real node (`sheaf cluster up --shards 6`, `kestrel` at scale 0.1, so the same rows a node) was at **1.68** over an
empty one after one publish, with the store at 1.21. The difference was upload frames that had been freed, and that the
allocator and the buffer pools kept. The node now empties those pools and calls `malloc_trim` when its upkeep comes to
rest. The mean of 18 nodes is then 1.24, and a retained delta adds 8%. After 25 deltas it was 1.40 with two versions
retained.
