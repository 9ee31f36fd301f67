# Where the time goes after tuning

2027-01-10. This repeats [the last measurement](where-the-time-goes-in-flights.md) after [the beat](tuning-flights.md), [gentler defences](defences-near-the-peak.md) and [cheaper cut-overs](why-cut-overs-were-late.md).

- **With TLS, full runs pass at 9,500 requests/s in two of three, where they passed 7,500 in one of two.** That is 1.3 times Valkey's best round, and 1.4 times its median. The target is 3.
- A request costs 2.7 times the limit, where it cost 3.7. The median is 0.6 ms slower, at the higher rate.
- **A router's pause now sets the rate,** with a third of the cores idle.
- No answer was wrong in any run.

## Method

One sitting on a fresh AMD EPYC (Zen 3) virtual machine that ran nothing else, with 40 GiB of memory touched first. The commits took turns, the older first, for four rounds, each on new data.
Each one's rate rose by 500 after a pass, and fell by 500 after a failure. [The raw results](../bench/results/2027-01-10-707dcef6.txt) have every run. The flags were `--rankers 95 --rate 9500 --stop-early --client-cores 9 --router-cores 2`.

**Each commit ran under its own benchmark, and the older one's pauses could last far beyond 50 ms.** So some of the gain is the benchmark's, and I do not know how much.

| Requests/s: % on time in the worst cut-over | Round 1 | 2 | 3 | 4 | Again |
|---|---|---|---|---|---|
| `13e7dd59` | 8,000: 94.2, failed | 7,500: 89.2, failed | 7,000: 99.6 | 7,500: 99.1 | |
| `707dcef6` | 9,000: 99.4 | 9,500: 98.9, failed | 9,000: 99.3 | 9,500: 99.3 | 9,500: 99.2 |
| Valkey's highest passing probe | 6,700, though two lower ones failed | 7,400 | 6,700 | | |

The older commit cost 1,920 to 2,040 us a request, and the newer 1,610 to 1,760.

## Where the time goes

This is the last run, at 9,500 requests/s. It passed, with 99.74% on time.

| | Measured | The limit | Ratio | How the limit was counted |
|---|---|---|---|---|
| The typical request, ms | 3.71 | 0.30 | 12.4 | The least round trip, 11 us; the ranker's part of the next row; and one server's |
| CPU a request, us | 1,622 | 606 | 2.7 | The gather 115; 11 calls by TCP 206; the cipher, twice, 267; the copy 18 |
| On time a second | 9,468 | 39,573 | 4.2 | 24 cores over that |

| A request, ms from when it was due | Calls made | First reply | Half | 90% | Last | Done |
|---|---|---|---|---|---|---|
| Typical | 0.09 | 1.09 | 1.90 | 2.54 | 3.16 | 3.71 |
| The slowest 1% | 1.62 | 3.16 | 4.26 | 5.63 | 8.64 | 9.17 |

| A publish, s: half; 90%; the last | Nodes have the bytes | It returns | Nodes have the version | Routers do | Rankers do | The disk's limit |
|---|---|---|---|---|---|---|
| v2, 192 MB with its replicas | 1.51; 1.70; 1.82 | 3.54 | 1.93; 2.05; 2.13 | 3.34 | 3.18; 3.19; 3.23 | 0.08 |
| v3, 192 MB | 1.40; 1.57; 1.69 | 3.54 | 1.93; 2.05; 2.18 | 3.35 | 3.18; 3.19; 3.20 | 0.08 |
| v4, 3,840 MB | 6.78; 7.03; 7.11 | 8.90 | 7.27; 7.45; 7.57 | 8.79 | 8.53; 8.54; 8.56 | 1.57 |
| v5, 192 MB | 1.44; 1.60; 1.72 | 3.47 | 1.83; 2.01; 2.08 | 3.34 | 3.10; 3.11; 3.14 | 0.08 |

| Cores, % of the time | Computing | Kernel | Interrupts | Disk | Waiting | Withheld |
|---|---|---|---|---|---|---|
| Nodes and control, 13 | 24.3 | 12.2 | 4.9 | 1.5 | 57.0 | 0.1 |
| Rankers, 9 | 40.8 | 18.5 | 8.2 | 0 | 32.5 | 0 |
| Routers, 2 | 26.5 | 14.2 | 18.6 | 0 | 40.6 | 0.1 |

**That table is sampled at the kernel's tick, which work on the beat avoids.** By the processes' own clocks, nodes and control were 63% busy, rankers 64%, and routers 72%.

| Threads that cost 15 us or more | Cores used | CPU a request, us | Turns on a core, a request | A turn's wait for a core, us |
|---|---|---|---|---|
| Ranker: the caller | 2.30 | 242 | 1.08 | 161 |
| Ranker: `sheaf-engine` | 3.25 | 343 | 1.28 | 234 |
| Router: `sheaf-engine` | 1.25 | 132 | 0.59 | 24 |
| Node: `serve` | 6.76 | 712 | 4.69 | 244 |
| Node: `store` | 0.48 | 51 | 0.18 | 2,992 |
| Node: `agent` | 0.28 | 29 | 0.43 | 103 |

| Why the last were last: 5,835 requests, from 9.17 ms | % of those | % of all |
|---|---|---|
| Most time went to a straggling shard: its queues; a fault; otherwise | 31.9; 3.6; 31.0 | 6.5; 0.4; 1.4 |
| To a straggling router: its queues; a fault; otherwise | 5.7; 10.2; 10.9 | 20.7; 0.1; 2.4 |
| To the first half of its replies | 2.4 | 65.9 |
| To its ranker: before the calls left; after the last reply | 1.5; 2.9 | 0.8; 1.9 |
| It came during a publish | 93.8 | 30.3 |
| It was hedged | 62.5 | 1.6 |

## What stands in the way

- **A router's pause.** In each of the five runs, the worst tenth of a second was one, and missed 218 to 270 lookups. A delta's cut-over may miss about 500, and each holds a pause.
  Two routers use 1.5 cores, so the survivor cannot carry both. Much of that is the 30 calls of each cycle, however few lookups it has.
- **Publishes.** They take 30% of the time, and have 94% of the slowest requests, though a third of the cores are idle.
- **Then the CPU.** With every core 90% busy, 1,622 us would give 13,300 requests/s, which is 1.8 times Valkey's best. [The bare calls cost too much for 3](tuning-flights.md#what-stands-in-the-way).

## Worse and void runs

These are single full runs on two other Zen 3 machines, of builds just before the last.

| Requests/s | Cores: rankers, routers, nodes | % on time; the worst cut-over | |
|---|---|---|---|
| 11,500 | 9, 2, 13 | 97.3; 94.2 | |
| 12,500 | 9, 2, 13 | 85.4; 74.0 | |
| 10,500 | 9, 2, 13 | 92.8; 87.6 | Void |
| 10,500 | 9, 3, 12, with three routers | 81.9; 73.2 | Void |
| 10,500 | 9, 2, 13, with nothing pinned | 92.3; 85.7 | |
| 10,500 | All shared | 88.7; 76.5 | |
| 10,500 | 9, and routers on the nodes' 15 | 91.2; 83.7 | |

On the first, one of 15 probes from 11,000 to 15,000 passed: that at 11,000, with three routers.

## What might relieve the routers

These are single full runs at 10,500 requests/s on a fourth machine, in this order, of a build just before the last with trial switches. None was void, and all failed the gate.

| | % on time; the worst cut-over | CPU, us: routers; nodes | p50, ms |
|---|---|---|---|
| As it is | 99.27; 98.3 | 149; 817 | 4.1 |
| **Routers depart every 3 ms** | 99.76; 98.95 | 123; 752 | 4.5 |
| Three routers on three cores | 96.6; 91.1 | 197; 855 | 4.2 |
| Serving threads in `SCHED_BATCH` | 99.66; 98.6 | 133; 775 | 3.6 |
| Two cores for each router, and so 11 for nodes | 97.2; 94.4 | 153; 792 | 4.4 |

With the longer cycle, a router's pause missed at most 104 lookups in a tenth of a second, not 325. So a cycle that lengthens as the router gets busy is the next thing to build.

The same build at 2 x 3 with TLS passed one full run at 14,500, the only rate tried, at 1,085 us a request.

## Not measured

0.2.0, plain text, 256 B rows and full runs of other workloads. Single probes on Zen 5, with the beat and nothing held back, passed 8,000 requests/s on `flat`, 4,500 on `heavy`,
and 9,000 on `storm` with eight router cores. `gusty` failed 6,000, the lowest tried, with two.
