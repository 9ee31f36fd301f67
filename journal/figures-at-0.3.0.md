# Figures of release 0.3.0 on one machine

2027-01-10. The rebuilt read path against each of its targets. The scripts are in `experiments/sittings`.

- **With TLS, full runs of `kestrel` pass at 10,000 requests/s: 1.3 times 0.2.0, and 1.2 times Valkey's best probe.** The targets were 2.5 and 3.
- A request costs 3.1 times the floor. The target was 2.
- **Valkey is faster on `storm`, and on two seeds of `varied`. One busy client is a fifth slower than in 0.2.0.**
- In plain text, probes pass no higher than 0.2.0's. So on `kestrel` the gain is mostly that of cheaper encryption.
- No answer was wrong in any run.

## Method

Each sitting had a fresh AMD EPYC virtual machine that ran nothing else, with 40 GiB of memory touched first. The benchmark had 24 of its 32 processors. Ratios are taken only inside a sitting.

| Sitting | Build | What ran | Every run |
|---|---|---|---|
| 1, Zen 3 | `1db5e176` | `--find-max` with probes, at full size but for tiny lookups | [Results](../bench/results/2027-01-10-1db5e176.txt) |
| 2, Zen 3 | `01fb2385` | The interfaces; probes that rise by 8%, at `--scale 0.25` | [Results](../bench/results/2027-01-10-01fb2385.txt) |
| 3, Zen 3 | `43528da0` | Full runs, the plots' probes, and the baseline | [Results](../bench/results/2027-01-10-43528da0.txt) |
| 4, Zen 3 | `43528da0` | Probes that rise by 8%, at `--scale 0.25` | [Results](../bench/results/2027-01-10-43528da0-probes.txt) |

Sheaf has TLS and 60 x 3 unless a row says otherwise. Valkey is calm and in plain text. In sittings 1 and 2, and for `varied`, the benchmark split the cores by itself. In the rest of sitting 4, both builds had the same split, which I guessed.

Each build ran under its own benchmark. That of 0.2.0 (`f33c41fc`) does not wait for a paused process to stop, so the overlong pauses of [some later commits](where-the-time-goes-after-tuning.md#method) are not in it.
It keeps all rankers in one process, as `1db5e176` does, and `43528da0` has [at most 32 in each](a-router-that-rests.md#links). Part of a gain may come from that.

## The targets

The targets are for two of three full runs. **Probes are optimistic, so a row of probes can show a miss, but not that its target is met.** The last column names the sitting.

| | Target | Measured | How |
|---|---|---|---|
| `kestrel` over Valkey | 3 | **1.2** over its best round, and 1.6 over the other two | Full runs, 3 |
| Over 0.2.0 | 2.5 | **1.3** | Full runs, 3 |
| The same in plain text | 1.6 | **1.0** | Probes, 4 |
| CPU over the floor | 2 | **3.1** | A full run, 3 |
| 2 x 3, the only small count tried, over Valkey | 4 | **2.7** | Probes, 4 |
| 256 B rows, over 0.2.0 | 1.8 | **1.3** | Probes, 4 |
| 180 x 3, over 0.2.0 | 1.8 | At most 2.4: 0.2.0 missed narrowly just above 3,000 | Probes, 4 |
| `heavy` at 2 x 3, over Valkey | 2 | **1.5** | Probes, 4 |
| At half the rate: p50; p99.9, ms | 2; 6 | **2.7; 7.4** | A full run, 3 |
| `gusty`: over 0.2.0; over Valkey | 1.5; 1 | 1.7; 1.4 | Probes, 1 |
| `flat` | 1.5; 1 | **1.4**; 1.0 | Probes, 2 |
| `heavy` | 1.5; 1 | At most 1.6; 1.0 | Probes, 2 |
| `storm` | 1.5; 1 | 2.6; **0.6** | Probes, 2 |
| `varied`, seed 9101 | 1.5; 1 | At most 1.9; 1.6 | Probes, 2 |
| Seed 9102 | 1.5; 1 | At most 1.5; **0.6** | Probes, 2 |
| Seed 9103 | 1.5; 1 | Passed 1,772, where 0.2.0 failed 1,206. Time ran out before Valkey's turn. | Probes, 2 |
| Seed 9104 | 1.5; 1 | 1.6; 1.05. Both builds' higher probes were void. | Probes, 4 |
| Seed 9105 | 1.5; 1 | **1.4**; **0.8** | Probes, 4 |
| One busy client, over 0.2.0 | 1 | **0.8**, both times | Probes, 1 and 4 |
| 200 rankers with 40 IDs | 1 | Passed 88,160, where 0.2.0 failed 45,000 | Probes, 4 |
| One busy client with 40 IDs | 1 | 1.9 | Probes, 1 |
| The interfaces, over 0.2.0's time | At most 1 | 0.5 to 0.98 | Once, 2 |

The five seeds of `varied`, 9101 to 9105, were picked before any ran.

## The headline

The builds took turns, each round on new data. A rate rose after a pass and fell after a failure. Cells are requests/s, and % on time in the worst cut-over.

| Cores: rankers, routers, nodes | Round 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| `43528da0`: 8, 2, 14 | 11,000: void | 11,000: void | 11,000: 98.6, failed | 10,500: 98.8, failed | **10,000**: 99.6; again 99.3 |
| 0.2.0: 9, 2, 13 | 7,000: void | 7,000: 99.3 | 8,000: 98.2, failed | **7,500**: 99.2 | 8,000: 98.8, failed |
| `1db5e176`: 9, 2, 13 | 9,500: void | 9,500: 98.9, failed | 9,000: 99.6 | **9,500**: 99.4 | |
| Valkey's highest probe: 5, 0, 19 | 6,300, then void | | 6,300 | | **8,571** |

All four void runs failed. They cost the new build two of its five rounds, so **its 10,000 rests on two runs of one data set, and not on three of new data.**
Its gain over `1db5e176`, which lacks [the router's rest](a-router-that-rests.md), is one step of 500, which these runs cannot tell from noise.

Valkey's rounds differ by a third. On round 5's data it later passed 7,285 and failed 8,571, so its best is a lucky one. The ratio uses it anyway.

[The baseline](baseline.md), `37fdb83`, passed a probe at 3,646, at 3,741 us a request. It had TLS, 30 rankers, and its default path through routers. The new build's best probe was 11,500.

## Where the time goes

This is the second run at 10,000. [The table before](where-the-time-goes-after-tuning.md#where-the-time-goes) had 1,622 us against a floor of 606, on another machine. So the ratio rose because the floor fell.

| | Measured | The limit | Ratio | How the limit was counted |
|---|---|---|---|---|
| The typical request, ms | 4.3 | 0.25 | 17 | The least round trip, 9 us; the ranker's part of the next row; and one server's |
| CPU a request, us | 1,662 | 529 | 3.1 | The gather 104; 11 calls by TCP 201; the cipher, twice, 213; the copy 11 |
| On time a second | 9,979 | 45,384 | 4.5 | 24 cores over that |

| A request, ms from when it was due | Calls made | First reply | Half | 90% | Last | Done |
|---|---|---|---|---|---|---|
| Typical | 0.14 | 1.22 | 1.98 | 2.64 | 3.63 | 4.30 |
| The slowest 1% | 2.57 | 4.18 | 5.20 | 6.22 | 8.22 | 9.54 |

| A publish, s: half; 90%; the last | Nodes have the bytes | Nodes have the version | Rankers do | The disk's limit |
|---|---|---|---|---|
| The slowest delta, 192 MB | 1.55; 1.77; 1.90 | 2.08; 2.22; 2.38 | 3.37; 3.39; 3.43 | 0.07 |
| The rebuild, 3,840 MB | 6.08; 6.38; 6.51 | 6.60; 6.79; 6.90 | 7.87; 7.88; 7.90 | 1.39 |

| Cores, % of the time, sampled at the tick | Computing | Kernel | Interrupts | Disk | Waiting | CPU a request, us |
|---|---|---|---|---|---|---|
| Nodes and control, 14 | 24.6 | 15.0 | 6.1 | 1.8 | 52.5 | 884 |
| Rankers, 8 | 46.9 | 22.4 | 10.3 | 0 | 20.4 | 632 |
| Routers, 2 | 24.4 | 17.6 | 31.0 | 0 | 27.0 | 146 |

| Why the last were last: 6,068 requests, from 9.54 ms | % of those | % of all |
|---|---|---|
| Most time went to its ranker: before the calls left; after the last reply | 13.3; 17.2 | 1.8; 3.7 |
| To a straggling router: its queues; a fault; otherwise | 16.8; 10.5; 5.1 | 37.4; 0.1; 1.7 |
| To a straggling shard: its queues; a fault; otherwise | 15.8; 2.6; 11.5 | 4.6; 0.3; 1.2 |
| To the first half of its replies | 7.0 | 49.2 |
| It came during a publish | 71.0 | 29.5 |

## What stands in the way

- **Cut-overs.** The runs at 10,500 and 11,000 had over 99.5% on time, and failed only in cut-overs. Their worst tenths of a second came 3 to 4 s into a publish, and mostly not in a router's pause.
- **The rankers' cores.** With eight they are 80% busy, and 30% of the slowest requests lost most time there. With nine it was 4%. I did not try nine on this build.
- **Then the CPU.** Three times Valkey's best leaves 930 us with every core full, and [the bare calls cost more](tuning-flights.md#what-stands-in-the-way).
- **`storm`** has one lane, so everything goes through routers. They take 10 cores, and a request costs 3,116 us against Valkey's 2,445.
- **Bursts with a long tail of large requests,** as in seeds 9102, 9103 and 9105, miss 1 to 9% while the cores are a third busy. That was not traced.
- **One busy client** makes 5.6 calls a request, where 0.2.0 makes 2.6. Its median is lower, but it misses about 1% from 12,500 on. `bb610e2d` cut its calls from 7.6, and did not close the gap.

## The interfaces

One lookup at a time, on 8 shards with TLS. Each figure is the median of 21 rounds, in us. The two builds ran once each, one after the other.

| | 40 IDs | In 0.2.0 | 4,000 IDs | In 0.2.0 |
|---|---|---|---|---|
| C++ | 173 | 327 | 632 | 843 |
| Java | 286 | 360 | 862 | 989 |
| Go | 192 | 353 | 707 | 852 |
| Python | 200 | 367 | 658 | 905 |
| The PyTorch operator | 370 | 457 | 844 | 1,081 |
| gRPC from Python | 626 | 703 | 2,257 | 2,299 |
| `sheaf lookup`, from starting the process | **29,648** | 25,797 | **40,608** | 36,412 |

## What went wrong in measuring

- In sitting 2, one probe below 85% ended a climb. Three of 0.2.0's ended so, falling from about 100% to about 10%, and a later probe might have passed. Their ratios say "at most". Later climbs end only after two failures.
- The benchmark chose the split of cores at a climb's first rate, well below the peak. It gave Valkey six client cores on `flat` and `heavy`, where [five were best](a-fair-benchmark.md#the-peers-with-quiet-rankers) on `kestrel`.
- I expected a search to take 50 s, and it took 100. So each side figure has one search, and not three.
