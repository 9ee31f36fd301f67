# A router's cycle

2027-01-08. Code: `src/engine/lookup_queue.h`, `src/engine/worker.h`, `EventLoop::Defer`. The switches and every run are in `experiments/lone-lookup`.
[The method](a-lone-lookup.md#method) is that of the client's side.

## The problem

Nine in ten of `kestrel`'s late lookups lacked the router's reply, though a router carries 20 of a lookup's 4,000 IDs. It had three waits:
a rest of 1 ms, which also delayed the nodes' replies; the merging; and a batch that left in the middle of a turn, without the calls that were
already in its sockets. The least patient call also set the merging for all.

## What was built

Each turn reads every ready socket, sends the batch that is due, and then answers. A decision that answering brings about waits for the next look at the sockets.
The rest is gone. The one wait is the cycle, from the *mean* patience of those waiting, and no lookup waits for over a fifth of its time.

Rough patches on `58e08e7`, at 15,000/s, had shown each part by itself:

| | p50, ms | Missed |
|---|---|---|
| Before | 5.30 | 3.2% |
| No rest | 4.02 | 2.5% |
| A fresh look before sending | 3.95 | 0.6% |
| Both | 3.35 | 0.5% |

**The final code's parts were not isolated:** all three attempts were void. With the client's changes, and the same day's to hedging, two probes in a row at 13,000/s had a p50 of 5.5 ms before and 3.7 after.

**Housekeeping** runs at nice 10, not 5. The steady list is ranked once a second, not four times, and counting an ID no longer branches on each way.
Our first change slowed the ranking only once the list had *settled*. The profile did not move: a router that sees 100,000 IDs a second takes 40 s to settle.
The counting gained little: the hot list's thread went from 16 us a lookup to 12, in one profile each.

## What was tried, and lost

Differences are in us a lookup, within one run at 16,000/s; their standard error is 5 to 8.

| Variant | Rankers | Routers | Nodes | All | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| **A cycle of 2 ms, as built** | 465 | 106 | 470 | 1,030 | 3.25 | 6.5 |
| 1.3 ms | -1 | +8 | +17 | +28 | 2.95 | 6.9 |
| 3 ms | +16 | -11 | -8 | 0 | 3.91 | 7.3 |
| 4 ms | +30 | -15 | -18 | +2 | 4.73 | 8.4 |
| The router wakes only for the last node's reply | -2 | 0 | -1 | -2 | 3.23 | 6.4 |
| Nodes' threads in `SCHED_BATCH`, so that a call preempts nobody | +1 | -4 | -9 | -9 | 3.12 | 6.5 |

- **We expected longer cycles to pay,** and two overloaded runs gave -23 and -53 us for 3 ms. Here the rankers lost what the others saved. That
  showed that [a slower lookup cost a ranker more](a-lone-lookup.md). With that mended, 3 ms may now save about 20 us for 0.7 ms. It was not measured again.
- Sleeping until the batch is due gained nothing (-16, quartiles -64 and +79, overloaded), and added 0.5 ms to the router's part.
- `SCHED_BATCH` gave -38 at 13,000/s, and the last-reply rule -23, both with errors of 10 to 14. The first helps only nodes that share cores, and would wait behind loaders.
- Four lanes of 8, with 28 wide shards and two more tables routed, saved two calls. At 18,000/s it filled the routers: 71% on time against 84%, one run each.

## Leaving the router out

Not built. A plan without a split already calls few shards directly. A split plan with three wide shards could too: earlier probes of five shards with a router and of four
without cost about the same, with a p50 of 4 to 5 ms against 2. But small split plans are how the checker meets the mixed path, so it would first need larger clusters.
At 60 shards a lookup would make about 15 more calls. One run with 16.7 calls a lookup, probably from detours, cost 1,360 us.

## The cost, beside the floor

Two routers, 13,000/s, us a lookup. The floor takes 6 us for each end of a warm call, and 2.3 calls to nodes for each lookup.

| | Measured | Floor |
|---|---|---|
| TCP | 41 | 20 |
| Waking, nearly all of it the nodes' processors, at 15 us a call on this virtual machine | 39 | 0, if nodes polled |
| Our own code on the serving thread | 20 | 1 |
| Housekeeping, before it ranked less often | 25 | 2, at 10 ns a counted ID |
| All | 125 | 23 |

Most of it is for each batch, not for each ID, so it falls with the rate: 98 us at 17,000/s. The next step would be fewer wide shards. Memory allows 22, but the planner keeps 28 or more, so that a new table of any size fits.

## Full runs

`kestrel`, with all of that day's changes so far. One run each, on the data that was used for tuning, and not alternated with the earlier build. No answer was wrong, and none was void.

| Build | Rate | Gate | On time | Worst cut-over | p50, ms | CPU, us |
|---|---|---|---|---|---|---|
| Before the client's last changes; profiled | 17,000 | Failed | 96.65% | 88.05% | 4.1 | 1,159 |
| `a4f90fa` | 15,000 | Passed | 99.88% | 99.63% | 3.0 | 1,032 |
| `a4f90fa` | 17,000 | Passed | 99.54% | 99.32% | 3.2 | 980 |

No higher rate was tried. **The aim of 24,000 was not reached:** it needs about 700 us. In both runs that passed, the worst 0.1 s came as a router paused, and missed 24 and 29%.
A router is about 80% busy, so one probably cannot take the other's calls.
