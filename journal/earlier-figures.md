# Figures before the final read path

2027-01-09. The performance page as it stood until then. [Today's figures](../docs/reference/performance.md) replace these.

With quiet rankers on `kestrel`, while replicas paused and died and versions cut over, Sheaf passed the gate at **10,200 requests/s on 24 cores:
1.3 times Valkey's calm rate. The target is 4 times, and is missed.** That is the median of three rounds. Every other target for a rate over Valkey's
is missed too. No answer in any run was wrong.

## The latest comparison

The other sections predate the latest changes to the read path. Here the builds before and after them took turns on `kestrel` at 60 x 3, with the setup and commands below.
No run was void. Valkey passed a probe at 8,100 requests/s, for 2,378 us a request.

| | `a42d4ad` | `a97f027` |
|---|---|---|
| Full runs at 10,000 requests/s | Failed three times | Passed; passed; failed |
| On time, % | 89.28; 96.27; 95.50 | 99.96; 99.97; 99.64 |
| In the worst cut-over, % | 80.56; 88.45; 91.56 | 99.63; 99.92; 98.87 |
| p50, ms | 5.6; 4.9; 5.3 | 3.2; 3.1; 3.5 |
| CPU a request, us | 1,947; 1,769; 1,874 | 1,523; 1,485; 1,642 |
| Lookups refused | 9,485; 7,753; 7,369 | None |
| Highest probe with TLS, in another sitting | 6,599; 6,350; 6,599 | 7,407; 7,127; 7,127, at `1541c33` |

[The journal](ending-the-waiting.md) has the failures at higher rates, and other workloads.

## Setup

Unless a section says otherwise, everything ran over loopback, on 24 of the 32 processors of an AMD EPYC (Zen 3) virtual machine on a shared host. Such a machine gets its memory
on first use, so 32 GiB were touched beforehand. Sheaf is `fa86fe0`, with 60 shards x 3 replicas, and plain text unless a row says TLS. Valkey 9.1.0 has
[the best settings that we found](a-fair-benchmark.md#the-peers-with-quiet-rankers), and no replicas, faults or publishes.

[The benchmark](../bench/method.md) defines the gate and the workloads. A *quiet ranker* sends about 100 requests/s and shares nothing with the others. A *full run* lasts 60 s, and has
all the trouble. A *probe* lasts 2 s, has at most the pauses, and is optimistic. The full runs are from one sitting and the probes from another, with no void run in either.
[The raw results](../bench/results/README.md) include Sheaf's failed runs.

## Quiet rankers

Three rounds in turns, each on new data. Sheaf has 10 cores for the rankers, 2 for routers and 12 for shard nodes. In each round its rate fell by 800 after a
failure, until it passed. The earlier commit `b5e447b` has its own harness and default split, and got one run a round.

```sh
sheaf-bench generate kestrel kestrel
taskset -c 0-23 sheaf-bench run kestrel --insecure --client-cores 10 --router-cores 2 --rankers 102 --rate 10200 --stop-early
taskset -c 0-23 sheaf-bench run kestrel --backend valkey --calm --rankers 80 --find-max --no-confirm --probe-duration 2 --guess 8000
```

| | Sheaf, full runs | `b5e447b`, full runs | Valkey, probes |
|---|---|---|---|
| Passed, requests/s | 10,700; 10,200; 9,700 | 9,200; none; 9,100 | 7,698 in each round |
| Failed | 11,500; 11,000; 10,500 | 9,700, in the second round | |
| Over Valkey's rate | **1.39; 1.33; 1.26** | 1.20; none; 1.18 | |
| On time | 99.86 to 99.97% | 99.81 to 99.96% | |
| In the worst cut-over | 99.52 to 99.94% | 99.37 to 99.61% | |
| In the worst 2 s | 98.8 to 99.9% | 96.9 to 99.3% | |
| p50; p99, ms | 3.9 to 4.4; 6.9 to 8.0 | 3.8 to 4.3; 6.9 to 7.7 | 2.3 to 2.5; 9.5 to 10.9 |
| CPU a request, us | 1,370 to 1,430 | 1,540 to 1,680 | 2,480 to 2,580 |
| Of that: rankers, routers, servers | 530, 130, 710 | 600, 140, 840 | 600, 0, 1,930 |

In Sheaf's passes a delta reached every ranker within 3.2 s, and the rebuild within 7.9 s.

**Why it misses.** Four times Valkey's rate leaves 780 us of CPU a request with every core full, and Sheaf spends 1.8 times that. A ranker's own calls to the
shards cannot be merged with any other's. Sheaf's three failed runs all missed in the first delta's cut-over.

### On Zen 5

Three rounds of `1e2cfda` on a Zen 5 virtual machine, with the default split of 11, 2 and 11 cores. A rate fell by 12% after a failure, and a commit got at most two runs a round, so
**this search found no maximum**.

| | Sheaf, full runs | `b5e447b`, full runs | Valkey, probes |
|---|---|---|---|
| Passed, requests/s | 10,600 | 10,000; 10,700 | 8,000; 6,500; 7,000 |
| Failed | 20,000; 17,600; 15,500; 13,600; 12,000 | 13,000; 11,400 (void) | |
| CPU a request at about 10,600, us: rankers, routers, servers | 464, 127, 514 | 519, 119, 701 | |

That is 1.5 times Valkey's median, and **no higher a rate than the earlier commit's**, for a sixth less CPU. Every failure missed the gate in a delta's cut-over, with 93.6 to 98.4% on time, and at 12,000 the
cores were under 60% busy. Commits of two hours earlier had passed [a full run at 16,500](tracing-a-cut-over.md) on this machine. Whether the host or a later change made the difference is not known.

## Other workloads and settings

**These are probes, from one search each.** Sheaf's rate rose in steps of 8 to 15% with `--rates`, and Valkey's was found as above. The number of rankers was fixed
beforehand, so at the result each sent between 90 and 120 requests/s. Rows marked * have the headline's split of cores, and the others the default.

| Workload and flags | Sheaf passed, requests/s | Next rate, failed | Valkey | Ratio | Target |
|---|---|---|---|---|---|
| `kestrel` * | 13,000 | 14,000 | 8,002 | 1.6 | |
| With TLS * | 7,100 | 8,100 | | 55% of plain | 70%: **missed** |
| `--processes`, on both sides | 12,300, though 11,400 failed | 13,300 | 6,600 | 1.9; 95% of pinned | 80%: met |
| `--no-rebalance` | 11,900 | 13,400 | | 92% of rebalanced | |
| `kestrel --dim 128 --scale 0.25` (256 B rows) * | 5,900 | 6,500 | 4,074 | 1.4 | 3: **missed** |
| `gusty` | 4,900 | 5,600 | 3,079 | 1.6 | 3: **missed** |
| `flat` * | 8,200 | 9,100 | 7,690 | 1.1 | 2: **missed** |
| `storm` | 8,000 | 8,500, with more rankers | 7,698 | 1.0 | 2: **missed** |
| `heavy --scale 0.25` * | 4,300 | 4,800 | 5,196 | 0.83 | 2: **missed** |

The full runs' median is 78% of the probes' rate, which **misses** the target of 90%.

## One busy client

One search each, as above, with `--direct --insecure` and no `--rankers`. Release `d8e12f5` has its own harness, which
[is kinder](a-fair-benchmark.md#what-changed); its part in the gap was not measured.

| | Sheaf | `d8e12f5` |
|---|---|---|
| Passed, requests/s | 26,900, though 24,000 failed | 30,200 |
| Next rate, failed | 30,100 | 33,900 |
| CPU a request in the client; in the shard nodes, us | 214; 316 | 217; 208 |

That is **0.89 of the earlier rate, and misses the target of no loss.**

## Tail and overload, at an earlier commit

These are from `3935321`, and were not repeated. Each is one run of `kestrel`, when its max rate was 9,200 requests/s.

| Flags, with `--insecure` | | Measured | Target |
|---|---|---|---|
| `--rankers 42 --rate 4200` | p99 of a full run, over that of 15 s of `--calm` | 5.7 ms over 5.2: 1.10 | 1.2: met |
| | p99.9; hedges | 8.4 ms; 0.19% of calls | 12 ms; 3%: met |
| `--rankers 84 --rate 8400 --calm --duration 12 --overload` | On-time answers while 16,800 a second are offered | 12,205 a second; normal 0.6 s afterwards | 80% of the max: met, but only with 84 rankers |

## Not measured

- Full runs or repeated rounds of anything but the headline.
- Overload from 2,500 rankers, or over capped links; and lost packets at half the max rate.
- Quiet rankers of `d8e12f5`, or [the `baseline` commit](baseline.md), beside this commit. In earlier sittings the first passed full runs at 8,900 requests/s, and the second a probe at 7,248.
- memcached beside today's Sheaf. It was [slower than Valkey](a-fair-benchmark.md#the-peers-with-quiet-rankers) with quiet rankers.
- Publishing time, and the other workloads on any processor but Zen 3. [The first release's figures](figures-of-the-first-release.md) differed widely between processors.

## Elsewhere

[Storage format](../src/store/README.md#memory) has the memory to allow for.
[Scaling](earlier-scaling.md) has the figures for separate machines.
[The journal](java-and-go.md#how-a-lookup-waits) compares the languages, as `make time-interfaces` does.
