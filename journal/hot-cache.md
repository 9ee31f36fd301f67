# The hot cache: immutable, and learned by each engine

The design here has been replaced by [one cache for all readers](one-cache-for-all-readers.md).

## The problem

0.1% of rows draw 30% of lookups, every one of them may change in every version, and 500 cold IDs may turn hot at any
moment. The cache is probed for every ID, so it has about 3 ns.

## Options

**A mutable cache with admission and eviction.** It needs locks or a copy for each thread, and a version in each entry.
Not built.

**A hot list from the whole cluster, shipped with the version, and a small local part.** This was the plan, on the
ground that no reader sees enough traffic to learn 2.4 million rows. That holds for a ranker at 100 requests/s, but such
rankers use routers. A router at 5,000 requests/s sees 20 million IDs a second, and so each of 2.4 million hot rows 2.5
times a second. Not built, on that arithmetic.

**One immutable table, rebuilt from the engine's own samples (chosen).** It is a perfect hash for each table, so a probe
is two dependent loads and no branch. The hot list is keyed by table name and outlives versions. The same code fills a
new version's cache and takes in newly hot keys, and the control plane knows nothing of it.

## Result

On `kestrel`, where the best possible hit share is 30.1%, it reaches 28 to 29% in the first seconds and 29.8% over a
minute. Sampling is 25 IDs a second for each cached row.

We expected it to raise the rate by a quarter, as it had in the prototype. On one machine it does not: with the cache off,
a probe at 36,000 requests/s passed at 502 us a request, against about 500 with it. Bytes on the wire fall from 241 KB to
202 KB, since dropping repeats across a batch already catches much of the hottest traffic. The cache's worth is in the
network and in storms.

## Storms

`storm`'s busiest shard measured 1.66 times the mean, against a target of 1.5. That is just what a second without the
cache would give, so we blamed slow learning, and added a small second set of counters that sees only the last 128,000
sampled IDs. An ID that surges there gets at once the count that it would reach in time, and the cache is rebuilt without
its usual rest.

The figure stayed at 1.52. Printing it for each second showed that the storm's shard was at 1.25 to 1.30 in the very
second of a jump, and that the worst shard was one with an isolated replica, whose late readings were spread over the
seconds in which others stood in. We fixed the meter, declared the matter closed, and the next runs showed 2.0, on `kestrel`
too. That one was real. When a replica is dead at a publish, a copy is parked on another shard's node, and readers took
it as a first choice like any other, which doubled that node's load. Parked copies are now asked last.

So neither cause was the cache. We have no figure for the storm's shard without the new counters. They stay because the
long-run counts need about a second at our size, and longer as the cache grows.

## Costs and doubts

- A new router starts cold, for a few seconds at our size. At 2.4 million rows the sample is capped at 4 million IDs a
  second, so we estimate 10 s or more. It could ask a neighbour for its list.
- A rebuild copies the whole cache. At 2.4 million rows we estimate a second or more, during which a storm is met by the
  dropping of repeats alone. The small second table of the original plan would cure that, at the price of a second probe
  for every miss, and is not built.
- We have run nothing larger than 20,000 cached rows.
- Since every 64-bit value is a legal key, an empty slot cannot hold a sentinel. It holds a key that hashes elsewhere.
