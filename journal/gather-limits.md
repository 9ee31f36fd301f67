# What is left in the gather

This describes the layout of d8e12f5. [A paged one](paged-layout.md) replaced it on 2027-01-07.

## The problem

The gather is a quarter of a shard node's time, and the largest part of it that is ours rather than the kernel's. Earlier
comparisons ([the index layout](index-layout.md)) had 14% of noise, which hid any smaller gain, and left open whether
24 deltas slow a lookup.

## A closer comparison

`experiments/index-layout/paired.h` lets the contenders take turns of some milliseconds, in random order, 101 times, and
divides each turn by the first contender's turn of the same round. All tables are built shard by shard, so that none gets
better memory for coming first. Two copies of the same thing then agree to within 1%.

`kestrel`, 64 B rows, 60 shards, one thread of an AMD EPYC (Zen 4) virtual machine whose other cores were busy. Times are
relative to the first row, which took 15.6 ns an ID in calls of 50, and 13.1 ns in calls of 800. The 95% intervals are
within 0.03 either way in the first column, and 0.08 in the second.

| `pipelines.cc` | Calls of 50 | Calls of 800 |
|---|---|---|
| A rolling pipeline | 1.00 | 1.00 |
| **The same, also prefetching each row's place in the reply** | 1.05 | 0.93 |
| Hashing eight IDs at once with AVX-512 | 1.16 | 0.87 |
| Stages in bursts of 16 | 1.13 | 1.13 |
| Each stage for the whole call | 1.12 | 1.41 |
| For scale, and wrong: every slot already in cache | 0.67 | 0.64 |
| For scale, and wrong: nothing copied | 0.83 | 0.82 |

## Choice

The rolling pipeline with the reply prefetched. It loses 5% in small calls, when the node is idle anyway, and wins in the
large calls that set the max rate. AVX-512 would save under 1 ns an ID more, about 1% of a request, for a second copy of
the loop.

We had put nearly all of the gather down to cache misses. With every slot in cache it still takes two thirds of the time.
So laying rows out by popularity could save at most 4 ns an ID, or 4% of a request, and we did not build it.

## After 24 deltas

`aged.cc` puts lookups after 24 deltas at 0.99 to 1.01 times a fresh version's, on `kestrel` and `flat`, in calls of 50
and of 800, whether or not the deltas add IDs. The 0 to 24% that we first saw came from the order of allocation.
