# Which replica, and when to ask another

## The problem

A paused replica returns no error, and is in a third of all requests. The choice of replica also decides how many shard
processes are warm at once. `experiments/read-path/policies.patch` builds the alternatives.

## Replica choice

The prototype had each thread keep to one replica, so that its writes would merge. With one call for a whole batch that
reason is gone, and we expected the choice not to matter. It did. `kestrel`, direct, 28 processors, one probe each:

| | Shards' CPU a request at 30,000 / 36,000 | On time at 36,000 / 42,000 |
|---|---|---|
| A replica for each thread | 322 / 311 us | 88.7% / 77.1% |
| **A replica for each engine** | 273 / 238 us | 98.2% / 90.0% |

With 60 processes at work rather than 180, each is called three times as often, and finds its buffers and its index
still in cache. On a machine for each node the gain would be smaller, and one busy client leaves two replicas of three
idle until the first is slow enough to be avoided.

At first every engine drew at random. Work on the outside checker showed that four routers would then leave some
replica of a given shard unused more than half the time. Routers now go by their rank in the view. Direct clients, which
do not know of each other, still draw.

## Hedging and steering

Steering is a by-product of hedging: a peer is suspect from the moment that a hedge timer fires on it. We did not use the
latency of replies for this, because a reply can sit for a millisecond while our own thread assembles answers, and the
peer would be blamed. Timers run only after the loop has read every socket. [Later](uneven-cores.md) we used it as well.

Without either defence, a full run at 1,000 requests/s had 91.7% on time, against 99.9% with both.
At 30,000 requests/s with the pauses, one probe of 5 s each:

| | On time | p99 | Hedged calls | Shards' CPU a request |
|---|---|---|---|---|
| **Both, with a learned delay** | 100.0% | 8.1 ms | 0.1% | 238 us |
| Hedging alone | 99.8% | 9.7 ms | 0.1% | 235 us |
| Steering alone | 98.9% | Late | 0 | 245 us |
| Both, with a fixed delay of 1 ms | 89.2% | Late | 3.0% | 369 us |
| Both, with a new replica for each batch | 99.6% | 10.8 ms | 0.1% | 305 us |

Steering alone fails here, though it had been enough for the prototype's p99. Every thread uses the same replica and a
late call holds up a whole batch, so each pause costs many more requests before it is noticed. A short fixed delay spends
the budget on healthy calls, and scatters the traffic over cold replicas.

## A travelling overload

Near the max rate, misses came in episodes of about 30 ms, with the hedge budget spent. A trace of every batch showed why.
One server core stalled, its five nodes were avoided, and all their calls went to five nodes that shared one other core.
That core was then late, and passed on twice as much. Two things lined up. All of an engine's threads had the same second
choice, and the benchmark's pinning put the second choices of one core's nodes together, as a careless placement on real
machines would. Threads now alternate their second choice, and the pinning scatters them. We changed both at once. In
probes at 66,000 requests/s, hedges had been 0.1 to 2.3% of calls, and were 0.1% afterwards unless the machine was
saturated.

## Hedging the stragglers

Hedges use a thirtieth of their budget, so we tried spending more: when all but one or two calls of a batch have ended, hedge
those 0.3 to 0.5 ms later (`experiments/read-path/sharing.patch`). At 48,000 requests/s p99 was 5.5 and 7.2 ms, against
4.8 ms without. With 1 ms of delay at 1,000 requests/s, a full run had 99.35% on time, against 99.65%. One run each, so
the loss is not certain, but there was no gain: a late batch is mostly late in its own thread. Dropped. [Hedging outliers](a-slow-network.md#hedging-outliers) did better.

## What the outside checker found

- **A router cut off from the shard nodes still answers probes.** So it was forgiven every 10 ms, each relapse cost a
  hedge, and the budget ran out. The wait before a probe now doubles with each relapse, up to 5 s.
- **A blocked caller earns no budget.** With the budget empty, one call sat on a paused router for its whole 3 s. Our
  first cure, a free hedge every 200 ms, broke the 3% bound for slow callers, and the budget's test caught it. Instead,
  200 ms of total silence counts as a failure, which has always been free. An overloaded peer is never silent.

Our own tests found that a call which every router refused went round them until its deadline, a minute later.
