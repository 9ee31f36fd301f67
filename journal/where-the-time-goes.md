# Where the time goes, at f33c41fc

2027-01-10. The first table, made before the read path was rebuilt. The job is `kestrel`: 20 million rows of 64 B, and 4,000 IDs a request.
Every answer was checked, and none was wrong. Each figure from separate machines is one run.

**Machines mostly waited, and the tail is long.** At full size a typical request takes 16 ms where 2.9 would do, and half of that passes after 90% of
its replies are in. On one machine the cores are busy instead, at about five times the least CPU. So both must change: how readers and servers
coordinate, and how much each does for a call.

## At full size

180 x 3 nodes, 21 routers and 2,520 quiet rankers ran with TLS on 256 virtual AMD EPYC machines with 1,018 cores. Of those machines, 90 held lanes, 36 wide shards and
105 rankers. The hosts were shared, and none was screened out. Traffic went through a tunnel in user space, with an MTU of 60,000.
The rows are a stand-in: the real tables have 2.4 billion of 256 B. A probe lasted 6 s, with the benchmark's pauses and a deadline of 100 ms.

### How long it took, beside the limit

| Requests/s, in the order run | % within 100 ms | % within 12 ms | p50; p99, ms | % refused | Hedges/s | Dials/s |
|---|---|---|---|---|---|---|
| **The limit** | | | **2.9; 60 or more, and 8 on quiet hosts** | | | |
| 6,300 | 98.9 | 44 | 12.9; late | 0.1 | 2,700 | 1,300 |
| 12,600 | 98.8 | 29 | 16.3; late | 0 | 6,900 | 240 |
| 25,200 | 86.1 | 3 | 31.8; late | 5 | 21,300 | 7,000 |
| 31,500 | 82.5 | 2 | 35.5; late | 6 | 21,700 | 8,400 |
| 37,800 | 45.4 | 0 | Late | 27 | 35,600 | 16,900 |
| 44,100 | 10.7 | 0 | Late | 62 | 18,300 | 18,700 |
| 50,400 | 36.5 | 1 | Late | 45 | 27,700 | 2,800 |
| 75,600 | 27.8 | 0 | Late | 48 | 36,000 | 490 |
| 12,600 again | 99.2 | 25 | 18.0; 92 | 0 | 1,700 | 15 |

The limit on the typical request is a measured round trip of 2.2 ms, plus 0.4 ms for 292 KB at the 680 MB/s that one machine could receive, plus 0.3 ms for one gather
and the copy. The limit on the slowest 1% is the p99 of one ID sent to three replicas at once, measured at 60 x 3, plus the same 0.7 ms.

The limit on the rate was measured with a prototype on the same machines. It encrypts, hedges and gathers real rows, but has no versions, publishes or
handshakes, and each of its servers holds every row. With five machines a request it had 99.3% within 100 ms at 50,400/s, and answered at most 104,000/s.
That bound is what a rankers' machine can receive from 255 peers. On 2,000 cores, with few peers for each machine, it answered 240,000 of 252,450/s.

### Phases

A request, in ms from when it was due: the typical one / the slowest 1%. Its "machines" are the servers that it called.

| | Calls made | First reply | Half | 90% | Last | Done | The router's reply |
|---|---|---|---|---|---|---|---|
| 12,600/s | 0.7 / 13 | 3.0 / 38 | 4.5 / 48 | 9.2 / 67 | 15.9 / 90 | 16.1 / 99 | 12.3 / 65 |
| 25,200/s | 0.7 / 23 | 3.8 / 92 | 5.8 / late | 15.7 / late | 29.7 / late | 30.2 / late | 22.7 / 88 |
| The prototype, 25,200/s | 0.3 / 5 | 2.8 / 33 | 3.6 / 38 | 4.5 / 44 | 4.5 / 44 | 4.6 / 44 | |

A publish, in s from the first writer's start: half of the machines; 90%; the last.

| | Writers done | Nodes have the bytes | Nodes have the version | Routers do | Rankers do | The limit: the bytes at 640 MB/s |
|---|---|---|---|---|---|---|
| 6.9 GB from 21 writers | 2.8; 3.6; 5.4 | 3.1; 4.3; 5.1 | 5.7; 5.7; 5.7 | 6.5; 6.5; 6.7 | | 0.5 |
| A delta of 5%, at 12,600/s | 1.5; 1.8; 2.3 | 2.0; 2.8; 3.2 | 3.4; 3.6; 3.6 | 5.4; 5.4; 5.6 | 4.8; 5.1; 10.7 | 0.03 |

The delta's run had 95.3% within 100 ms, and its cut-over 95.7%.

### What machines did

In % of their time, from a meter on each. Requests overlap, so this covers the whole probe, and cannot stop at one request's 90%.

| | Computing | Kernel and meters | Sending: the tunnel | Disk | Withheld by the host | Waiting for packets |
|---|---|---|---|---|---|---|
| 12,600/s: lanes | 5 | 15 | 8 | 0 | 11 | 61 |
| routers | 9 | 21 | 12 | 0 | 8 | 50 |
| rankers | 4 | 13 | 6 | 0 | 9 | 68 |
| 37,800/s: lanes | 8 | 22 | 12 | 0 | 10 | 48 |
| wide shards | 21 | 28 | 13 | 0 | 8 | 30 |
| routers | 15 | 27 | 16 | 0 | 9 | 33 |
| rankers | 15 | 27 | 12 | 0 | 7 | 39 |
| The publish: lanes | 2 | 5 | 2 | 0.1 | 3 | 89 |
| writers | 6 | 10 | 4 | 0 | 7 | 74 |

A packet costs each machine about 95 us, falling to 19 at saturation, and a byte 2 to 3 ns. At 25,200/s a request takes 126 packets and 17 ms of CPU.
The prototype's takes 11 and 6 ms.

### Why the last were last

At 12,600/s:

| Cause | Evidence |
|---|---|
| Waiting for others | The router's reply came last in 59% of requests. It waits for 20 calls of its own. |
| Slower machines | Hosts withheld 3 to 24% of the time, and up to 79%. The worst quarter gave 66% of the last direct replies, and the worst quarter of rankers' machines had 34 of the 38 slowest traced requests. The last writers had lost 42 and 43% of their time, and the last ranker 54%. |
| More work | Little: the busiest quarter gave 33% of the last direct replies. |
| A fault or a disk | None of those 38 is known to have waited longest in a node's queue or pause. |

Above that rate, a stumble feeds itself:

1. Three machines that hold the same shards jam together. No fault was aimed at them, and we did not catch the first push.
2. Hedges go from 11,000 to 59,000 a second, and probes from 15,000 to 45,000. Those machines' tunnels are up to 98% busy, while their nodes use under one core.
3. That lane fails, so a third of all requests are late for 2 s. At 37,800/s all lanes fail together.
4. Clients blame their routers, and dial the wide shards: 732,000 dials, which take their connections from 251,000 to 958,000.
5. At 44,100/s three wide machines jam, and nearly every request needs them. Clients then refuse up to 62% themselves.

The cluster recovers as soon as the rate falls. The prototype collapses too, to 104 answers a second, unless each ranker has at most three requests in flight.

## On one machine

60 x 3 on 16 virtual Emerald Rapids cores, over loopback, at 8,000 requests/s from 80 rankers. The figures are from profiles, in us a request.
The *lean path* is a rough prototype inside the product, over datagrams, with no real security or pooling. The floor is a program that makes only a
request's memory accesses, system calls and cipher passes, on one warm thread for each core.

| CPU | Plain text | TLS | The lean path, encrypted | The floor |
|---|---|---|---|---|
| The gather | 175 | 171 | 176 | 89; 69 with aligned rows; 39 with no index |
| Kernel: sending and receiving | 228 | 222 | 161 | 139 by TCP or 75 by UDP, with the next row |
| Kernel: copying, and zeroing pages | 104 | 84 | 68 | |
| Kernel: waking and timers | 94 | 100 | 49 | |
| Planning and writing calls | 39 | 38 | 32 | |
| Copying rows out | 38 | 38 | 27 | 23 to 60 |
| Checksums, the benchmark's too | 43 | 42 | 15 | 23; 8 encrypted |
| The cipher and keys | | 91 | 115 | 48 |
| The rest of OpenSSL | | 153 | | |
| Our other code | 227 | 363 | 131 | |
| Background threads | 47 | 70 | 101 | |
| **All** | **996** | **1,371** | **875** | **About 250; 280 encrypted** |

| Mean latency | Plain text | TLS | The lean path, encrypted |
|---|---|---|---|
| The caller gets a core | 83 | 206 | 29 |
| Planning and sending | 162 | 206 | 97 |
| Waiting and reading | 2,207 | 3,244 | 1,679 |
| Of that, in a server's queue or beat | 808 | 1,123 | 1,098 |
| Copying out | 41 | 43 | 82 |
| **All** | **2,493** | **3,699** | **1,887** |

Sixty processes take turns on 8 to 10 cores, so each wakes with cold caches, which the floor does not. The host was noisy: one load's cost moved by 15% within minutes.

## What follows

| Finding | Change |
|---|---|
| On one machine the cores are busy, and half of their time is in our code and OpenSSL | One state machine for a lookup, records sealed in place, and a cheaper gather |
| The router's reply is last, and each further machine lengthens the tail | Lanes that hold every table, so that a request calls about five machines |
| Overload feeds itself, with cores idle | Servers say what share to send. Clients bound what is in flight, and do not dial in answer to load. |
| Slow hosts | Hedge soon after half of the calls are answered, which gave the prototype 12 to 22 points at 12 ms |

No design held 99% at 12 ms on these hosts. One ID sent to three replicas had 91 to 95%, since 61% of late requests met a stall of over 4 ms on the ranker's own machine.

## Worse and spoilt runs

- Sheaf passed 25,200/s in [an earlier series](a-fleet-on-separate-machines.md). This one had fewer cores, ten times the rows, a trace and a meter.
- We laid out 90 laned shards, and the planner chose 84.
- The meter missed seconds on jammed machines.
- On 2,000 cores, the prototype with 11 machines a request answered at most 170,000/s. We did not find the cause.
- The first tests of one machine's saturation had too few calls in flight, and were repeated. In the repeat, a bug hung the callers of 1 and 2 cores.
