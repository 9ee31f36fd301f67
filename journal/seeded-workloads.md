# Workloads from a seed

2027-01-07. Code: `bench/seeded_rows.h`, `bench/seeded_draft.h`, `bench/machines`.

## The problem

A workload was a folder, and the check a hash map over its files. At 2.4 billion rows of 256 B every load generator would need 614 GB of
files and a map of 58 GB, and one publisher would send 1.8 TB or more.

## Decisions

**A row is a function of the seed, its table, its position and the version that wrote it.** An ID is a bijection of its position, so the check
inverts it and needs no map. The writers and the check share this function, and nothing with the store or the publisher. A test compares the
check with a plain map of all that the writers produce.

**A delta is a run of positions, and the hot ranks.** The workloads with files toss a coin for each row. Every writer would then have to scan all
positions to find its share, and nobody could give the draft an exact count. A run has neither fault, and is as scattered over IDs, shards and
popularity. Only the first hot rows are known this way, so `storm` and `gusty` cannot be seeded.

**One process opens and commits, and writers wait for the draft.** Writers need no clock and no version numbers, though a delta after a
rollback must name its base.

**Each generator draws its own requests, and seldom repeats one.** A trace that loops every 2 s has 9.6 million IDs at 1,200 requests/s, so a
cache of 2.4 million rows would learn the trace instead of the popularity.

## Measured

One core of an AMD EPYC, `-O3`, 5.4 million rows of 256 B from a table of the full size: making rows ran at 4.1 GB/s, and checking them, three layers deep and with
the digest, at 3.9 GB/s. That is 0.26 ms for a request.

The driver ran on four network namespaces of one machine, with four writers and 2 million rows, through a load, a rebalance, three deltas and a
rollback. No answer was wrong.
