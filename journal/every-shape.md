# Holding on every shape

2027-01-08. Code: `bench/shape.cc`, `bench/cores.cc`, `src/planner`, `src/engine/hot_list_keeper.cc`, `src/batch/row_finder.cc`.
Every probe, the void ones too, is in `experiments/shapes/probes.txt`, beside the tools.

## The problem

Only `kestrel` had been tuned. Five other workloads had failed at 3,000 requests/s, with half of the cores idle or the routers full.
So we added `varied`, which draws a shape from a seed, took the worst case, and looked for its cause.

## Method, and how far to trust it

24 cores, quiet rankers, plain text, 60 x 3, and probes of 1.2 to 2 s in steps of 12 to 20%, one ladder each. Unless it says otherwise, a
workload had **a tenth of the rows**, which helps both sides' processor caches. Seeds 1 to 20 were used for tuning, and only some were timed.

The host of the Zen 5 machine withheld 3 to 10 cores for the first half hour, and up to 3 later. Idle threads that kept our processors awake
changed nothing. Even in valid probes the same work cost up to 1.5 times as much a few seconds later. So **a difference under a third is no finding**, and the
causes below rest on profiles and counts. For bursts we folded a profile at their period, and read each core's load in the busiest 24 ms.

## What `varied` draws

Tables' sizes are even in their logarithm, and how much a table is read says nothing of its size. That is the hard case for lanes: `kestrel`'s huge
tables get 0.5% of the bytes, and here 2 to 23% must go through routers. A request has 1,000 to 8,000 IDs. With no such bound, narrow rows and a long tail give
requests of 280,000 IDs, which we expected no back end to answer in 12 ms.

## Causes

| Cause | How we knew | Change | By itself |
|---|---|---|---|
| Routers are full in a burst | Seed 1 at 3,600/s: routers' cores 97% busy, rankers' 70%, nodes' 40% | The harness measures each role's CPU, and splits the cores again | With the next: failed 3,000, then passed 4,000 (void) |
| A router's second core added no thread | 3/4 of two cores was rounded down | Round up | Not timed apart. Four routers of one core were worse than two of two: 2,690 us against 2,035 at 4,000/s, since each calls every wide shard. |
| Repeats within a lookup passed for surges | At 40% repeats a cold ID is often there six times | Hot lists count an ID once for each lookup | Seed 1: rankers' upkeep from 3% of their CPU to 1%. Hits fell from 26% to 20%, with **the same bytes on the wire**. |
| No split plan fitted rows of many widths | `heavy` got two overlapped lanes, so each router batch called 60 shards for 6 KB a request | The planner also tries leaving one large table wide | By the model, 2 shards, and 40 KB routed. **Not timed:** the small cluster's sample gave the split plan with the new fillings alone, and we kept no older build. |
| Dropping repeats branched, and missed up to 6% | 54 us of a ranker's 700 on seed 3, where 53% of IDs repeat | No branch, and eight slots for each ID | Alone and warm: seed 3, 46 us to 23; seed 20, 52 to 29; **`kestrel`, 12 to 16; `heavy`, 10 to 15**. Under 1% slip. Lists with few repeats are now not searched. |
| A cached row was checked once for each repeat | 10% of a ranker's CPU on seed 3 | Once for each lookup, in small parts | Seed 1: probing and checking from 7% of a ranker's CPU to about 3%, in a build that also cached fewer tables |
| A new fleet floods its routers | With one shard, all lookups failed through routers for 0.5 s, until each ranker had made 16 | Large calls count for more in the decision to dial | By count: one lookup with one shard, and four with four. Not timed. |

Two were the harness's own. It asked all 180 nodes for their counters at the run's first instant, which is also the first burst: that 0.1 s was the worst of a whole run. The peers are asked nothing.
And at the mean rate of a bursty workload the nodes' fixed costs are two to three times the rankers', so the split is now measured at a steady rate near the bursts'. Neither was timed apart.
A fixed formula for the split was not built: the routers' share follows from the plan, the cache and the rate.

## Where it stands

The highest passing probe on Zen 5, in requests/s. "+" marks the top of a ladder. Builds and splits differ from row to row, the splits were chosen by hand, and the sides ran up to half an hour apart.

| | Valkey | 60 x 3 | With TLS | 1 x 3 |
|---|---|---|---|---|
| `gusty` | 3,300 | 7,600, though 5,000 failed | | |
| `flat` | 7,000 | 11,900 | | |
| `storm` | Failed 7,000; 7,000 on Zen 3 | 12,160+ | | |
| `heavy` | 4,890 | 7,020+ | | 9,000 |
| 256 B rows | 5,760 | 14,070 | 8,360 | |
| Seed 1 | 3,600 | 4,500 | | |
| **Seed 2** | 2,760; 2,930 | **1,700; later builds failed each rate from 2,000 to 3,650, the last with 98 to 99%** | 2,400 | 8,290+ |
| Seed 3 | 2,480 | 3,580+ | | |
| Seed 9 | 6,000 | 9,950 | | |
| Seed 19 | 6,480 | 9,610 | | |

On Zen 3, before all but the planner's change, 60 x 3 had 0.83 of Valkey's rate on `heavy`, seed 3 and seed 19 (void), and under 0.7 on seed 1 and under 1 on `storm`. It was not run there again.

| Full run | Rate | On time; worst cut-over | Gate |
|---|---|---|---|
| `storm` | 9,500 | 99.8%; 99.6% | **Passed** |
| Seed 1 | 4,000 | 99.4%; 98.4% | Failed, and void |
| Seed 2 | 3,300 | 96.7%; 98.1% | Failed |
| Seed 2 | 2,760 | 99.2%; 97.6% | Failed |
| All of `kestrel`, 4 x 3 | 26,000 | 81.9%; 57.5% | Failed, and void. The rankers' cores were full. |
| The same | 24,000 | 97.7%; 88.4% | Failed, and void. The worst second was where a replica was isolated. |
| All of `kestrel`, 1 x 3 on nine cores, 40 s | 26,000 | 75.5%; 61.3% | Failed, and void. It also logged its failures. |

**Seed 2 is the worst shape.** It has bursts, and routes 104 KB a request. A router's pause falls on a burst each time, and the other router then has eight times its mean load; two of the
five worst tenths of a second were such. One was the run's first, which we have not explained. In `storm` too, the five worst were routers' pauses.

## What failed

**Narrower lanes, by pricing a call at 24 KiB of routed rows and not 6.** By CPU the true price is about 50 KiB. Seed 9 then made 10 calls and not 15, and cost 7% less CPU (1,613 us against 1,734), but passed no higher
a rate: 6,910 against 9,950, with void probes. `flat` went wholly through routers, and failed 9,000 on Zen 3 with ten router cores, where lanes passed 7,000 with two. Routers are the scarce part, so 6 stays.

**Charging the router's unmerged calls in every comparison of plans.** They are nearly the same for all split plans, so they only hid the gain of a third lane, and 256 B rows lost it. A lower bar for more lanes
mended that, but changed `kestrel`'s plan at 180 shards. They now only decide between close plans.

**Copying wide rows out faster.** With 20 threads, in us for the copy, and with the reading of the answer after it:

| | As is | Constant sizes | And prefetching the output 8 KiB ahead | Streaming stores |
|---|---|---|---|---|
| `heavy` | 51; 69 | 45; 62 | 44; 62 | 38; 93 |
| 256 B rows | 92; 117 | 91; 117 | 85; 111 | 53; 148 |

Identical code differed by 3 us. That is at most 0.3% of such a request, so none was kept.

## What we would try next

- **Room for a paused router.** The harness leaves routers 1.4 times their load, and one of two needs twice.
- **Fewer wide shards.** A split plan keeps 27 or more of 60, so that any new table fits, though most seeds' rows would fit 18. A router calls each in every cycle.
- **Leave absent rows out of replies.** They are up to three in ten of the rows that are fetched.
- **Deal lanes to rankers.** With 16 rankers on five lanes the busiest shard served 3.6 times the mean, where the plan expects 1.9.
