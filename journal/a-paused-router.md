# A paused router, and who gets the next batch

## The problem

Through routers, quiet rankers passed the gate at 0.9 times Valkey's rate, though probes with no router pause reached 1.5
times. With 1 ms of delay on each packet the gate failed even at 1,000 requests/s. A router pauses for 50 ms inside each
delta's cut-over, which may lose 1% of about 3.8 s: 38 ms of traffic.

We had blamed the first request that each ranker sends into the pause. Then we did the sum. Half the traffic for 50 ms is
25 ms, so losing *everything* sent to the paused router would have passed. We were losing 33 ms, and so our defences had to be
making it worse.

## What the pause looked like

160 rankers at 16,000 requests/s, two routers of five threads, 34 shards, and a pause every second. The share on time, by when a
request was sent, over three or four pauses:

| After the pause began, ms | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 |
|---|---|---|---|---|---|---|
| Batches dealt to the least loaded thread | 58% | 49% | 35% | 24% | 14% | 66% |
| **Batches wait for a free thread** | 70% | 78% | 86% | 87% | 90% | 91% |

The rankers moved over as they should, and the other router collapsed. Its [limit on work in flight](overload.md) rested at
its ceiling, 20 ms of work for each thread, and took about 30 ms to come down. Meanwhile it served everything, late.

## Options

**A limit that follows latency more quickly.** Not built. A batch is also slow when it meets a paused replica, and a quick limit
would then refuse work with the cores idle, which had already happened to us once.

**Give a batch only to a thread with nothing to do (chosen).** There is no number to learn. The backlog stays in the one queue,
where the newest can go first and the hopeless are refused, and a stalled thread gets nothing more. A thread that is waiting for
replies counts as free after 0.4 ms, so a slow network still gets several batches from each. The old limit remains for when the shard
nodes are the bottleneck.

It helped direct mode as much, which we had not been looking for. Share missed at 48,000 requests/s, in alternating probes:

| | |
|---|---|
| Dealt to the least loaded | 3.7, 3.7, 1.5% |
| Free after 0.1 ms of waiting | 1.9, 4.7, 0.1% |
| **Free after 0.4 ms** | 0.04, 0.2, 0.05% |

At 56,000 the machine was saturated, and the three could not be told apart.

**Escort each lookup with a probe (chosen).** A router answers a probe at once, so silence shows in a round trip, not after one and a
half lookups. With the delay, a pause then cost about 2 requests, those already inside the router, instead of 8. At 14,000
requests/s with no delay it made no difference that we could measure, and cost up to 7% more CPU. So a lookup is escorted
only when an ordinary hedge would come too late.

**Date a call from its arrival in the socket (chosen).** A router that wakes up refuses its stale lookups rather than serve
them. The gain was within the noise. We kept it because the deadlines are now true, and shard nodes use it too. The kernel
stamps data with the wall clock, so a stamp from before the socket was last empty is ignored.

## What did not help

- Three routers of four threads. A pause cost about as much, and each router merged less: 7.6 calls a request against 5.5.
- Letting a batch grow by half, or double, when no thread is free. Calls fell from 1.9 a request to 1.3, and the CPU did
  not, since a larger batch misses the caches more.
- A window of 1.5 or 2 ms rather than 0.9, for the same reason.

The last two were tried while the host was busy, and could hide a gain of 5%.
