# A small index, and what bounds a cold gather

2027-01-07. Code: `src/store/table_view.h`, `gather.cc`. Benchmark: `tests/timing/time_gather.cc`. The floor's program and the first design are in
`experiments/small-index`. All figures are from a Zen 5 virtual machine.

## Problem

With [the paged layout](paged-layout.md), a busy client's shard nodes cost 40% more, and nobody knew the layout's part. Its index took 17 bytes a row,
and each 5% delta copied all of it, so 64 B rows needed 2.1 times their bytes.

## What the time goes on

In a running cluster the gather took 28 ns an ID, or about 95 us for a `kestrel` request, and two thirds of its samples were on prefetch instructions.
Rows and index are on huge pages (47 of a node's 50 MB), but the host seems to map this guest in 4 KB pages: 8,192 cached lines took 5.6 ns each side by side, and
15.6 ns a page apart. So each bucket and each slot costs a walk of the page tables, and the walk misses the caches too.

`floor.cc` makes only a gather's memory accesses, for 90 shards in turn, with the caches emptied in between. Two runs agreed within 0.7 ns.

| Index | ns an ID |
|---|---|
| 17 B a row | 26.7 |
| The same, with each row in one cache line and not two | 27.6 |
| 11.6 B | 25.0 |
| 7.1 B | 23.0 |
| 5.2 B | 22.0 |
| The bucket in its row's 4 KB page | 22.2 |
| 0.4 B, as the first release's perfect hash | 18.7 |
| None | 16.7 |

By this model the paged index made the gather 43% dearer than the perfect hash. The gather is about a fifth of a quiet shard node's time and under half of a busy
one's, so that is at most half of the 40%. A row's second line is free. No layout can gain more than 10 ns, or 35 us a request.

We chose about 6.5 B. Rows at computed places would gain 4 ns more, but need an overlay for every delta, and uploaded rows could not stay where they arrive.

## Design

- A bucket has 15 entries of 32 bits, where it had 8 of 64. A slot's number replaces its address, and the tag takes the bits that the number does not need.
- A page is sized for its rows. Pages of one size were 70% full on average. Keys are now even: chance alone spreads the pages' growth over several deltas.
- Pages have no counts of users. A version is an array of words, so making and dropping one touches no page that it shares.
- A version's table descriptors and small directories lie together, on two pages of memory.

## Each step

Median ns an ID, beside the old layout running on the same core at the same time. The machine was also compiling, so compare only within a cell. *Cold* is 30
processes and calls of 400 IDs. *Large* has calls of 3,200 or 12,000. *Warm* is one process. *Cluster* is the gather's samples in a `kestrel` run of
quiet rankers in which half of the shard nodes had the old layout.

| New / old | Cold | Large | Warm | Cluster |
|---|---|---|---|---|
| 12 entries with 8-bit tags, and one loop that also hashes | 76 / 60 | | | 1.48, with six variants sharing the calls |
| The same in bursts of 128 | 58 / 56 | 37 / 31 | 22 / 16 | 1.25, likewise |
| The same, hashed beforehand | 48 / 51 | 26 / 25 | 14 / 12.5 | |
| 15 entries, tags of 10 bits | 45 / 51; 48 / 50 | 20.4 / 18.3 | 12.3 / 12.6 | |
| That, with directories not packed | 53 / 50 | 20.5 / 18.3 | | |
| Bucket addresses by vector code | 53 / 57 | 19.0 / 19.4 | 15.0 / 15.5 | 1.17 |
| Less code before the loop | | | | 1.06, both ways round |
| No values parked in vector registers | 52 / 54 | 14.8 / 15.4 | 9.7 / 10.4 | 1.09, with three variants |
| That, in bursts of 96 | 48 / 54 | 17.3 / 15.4 | 11.6 / 10.4 | 1.01, likewise |
| **Bursts for calls of up to 512 IDs, and directories prefetched whole** | **28 / 34** | **15.1 / 16.0** | 10.2 / 9.1 | **0.95; 0.97** |

So a cluster gains only about 4% of the gather, and the larger gain is in memory. With 256 B rows the last row and the old layout are equal, at 32. After 24 deltas the newest version took 4% longer than a fresh one, and the one before it 11%; the old
layout had 2% and 9% in that run.

**Small, warm calls are 12% slower than before,** or 0.4 us a call. That is the price of the bursts.

## Wrong guesses

- **That arithmetic is free beside the misses.** A prefetch that misses the TLB cannot retire, so only those within the processor's window of instructions overlap.
  A loop of 85 instructions was a quarter slower than one of 38, with a smaller index.
- **That 8-bit tags would do.** With overflow and misses, 8% of IDs left the fast path, and each cost several mispredicted branches.
- **That the microbenchmark would rank variants as the cluster does.** It showed a gain of 8% for a loop that lost 17% in the cluster. Believe the cluster.
- Touching each table's pages, the reply's or the stack's ahead of time changed nothing, and nor did leaving out the reply's prefetch. Prefetching into the second-level cache
  made bursts 60% slower.

## What is left

The check that missing IDs belong to the shard, finding the copy and parsing the call take about 4% of the gather's time each. The page walks are most of the
gather. A host that backs its guests with huge pages should shorten them; we had none to try.
