# Figures of release 0.2.0 on one machine

2027-01-10. The performance page as it stood at that release, with the comparison against `58e08e7`, and Valkey's rate on each workload.
[Performance](../docs/reference/performance.md) has the current figures.

On 24 cores, while replicas paused and died and versions cut over, Sheaf passed the gate at **1.4 times Valkey's calm rate with 60 shards x 3 replicas, and
2.2 times with 2 x 3. The targets are 3 and 4, and both are missed.** No answer in any run was wrong.

## Setup

Everything ran over loopback, on 24 of the 32 processors of an AMD EPYC (Zen 3) virtual machine. Such a machine gets its memory on first use, so 40 GiB were
touched beforehand. Sheaf is `69c29770`, in plain text unless a row says TLS. Valkey has
[the best settings that we found](a-fair-benchmark.md#the-peers-with-quiet-rankers), and no replicas, faults or publishes.

[The benchmark](../bench/method.md) defines the gate and the workloads. A *quiet ranker* sends about 100 requests/s and shares nothing with the others. A *full run* lasts 60 s, and has
all the trouble. A *probe* lasts 2 s, has at most the pauses, and is optimistic. [The raw results](../bench/results/2027-01-09-69c29770.txt) also have six runs on Zen 5, all void.

## Quiet rankers on `kestrel`

The four took turns for three rounds, each round on new data. Sheaf got at most two runs a round, and its rate rose one step after a pass and fell one after a failure.
Release `58e08e7` ran with its own harness.

```sh
sheaf-bench generate kestrel kestrel --seed 53
run="taskset -c 0-23 sheaf-bench run kestrel"
$run --insecure --rankers 115 --rate 11500 --stop-early --client-cores 10 --router-cores 2
$run --insecure --rankers 175 --rate 17500 --stop-early --client-cores 10 --router-cores 0 --shards 2 --node-threads 4 --no-pin
$run --backend valkey --calm --rankers 80 --find-max --no-confirm --probe-duration 2 --guess 8000
```

| | Sheaf, 60 x 3 | Sheaf, 2 x 3 | `58e08e7`, 60 x 3 | Valkey, probes |
|---|---|---|---|---|
| Passed in each round, requests/s | 11,000; 11,500; none | 16,500; 17,500; 18,500 | 9,000; none; 8,000 | 6,472; 8,000; 7,698 |
| Failed, in the round with none | 12,000; 11,500 | No maximum was found | 10,000; 9,000 | |
| Reached in two rounds, over Valkey's best | **1.4** | **2.2** | 1.0 | |
| Passes: on time in the worst cut-over, % | 99.63 to 99.88 | 99.13 to 99.51 | 99.83 to 99.95 | |
| p50; p99, ms | 3.0 to 3.2; 7.1 to 8.2 | 1.5 to 1.8; 5.7 to 9.1 | 3.6 to 4.1; 6.9 to 7.9 | 1.7 to 2.3; 6.2 to 9.4 |
| CPU a request, us | 1,335 | 790 to 940 | 1,620 to 1,660 | 2,510 to 2,680 |
| Of that, about: rankers, routers, servers | 480, 130, 695 | 355, 10, 510 | 600, 150, 850 | 600, 0, 1,980 |

At 2 x 3 the six nodes share 14 cores, so a survivor can use a dead replica's. On separate machines it could not, and
[nodes with cores of their own did worse](few-large-nodes.md#on-real-sockets).

**Why it misses.** Three times Valkey's rate leaves 1,000 us for a request with every core full. At 60 x 3 a ranker makes 11 calls that cannot be merged with any other's, and
[most of its time is the kernel's](a-rankers-cold-memory.md). Both failed runs missed only in a cut-over, with the cores about two thirds busy.

## Other workloads

**These are probes at 60 x 3, from one search each,** with `--find-max` as above, so a difference of a tenth means little. All but `kestrel` have `--scale 0.25` and the harness's own split of the cores.
The seeds of `varied` were chosen beforehand, and not used for tuning. Both sides had the same number of rankers, so each sent between 40 and 250 requests/s.

| Workload | Rankers | Sheaf, requests/s | Valkey | Ratio | Target |
|---|---|---|---|---|---|
| `varied`, seed 201 | 60 | 13,990 | 14,539 | 0.96 | 1: **missed** |
| Seed 202 | 60 | 10,283 | 7,559 | 1.36 | 1 |
| Seed 203 | 60 | 10,283 | 9,896 | 1.04 | 1 |
| Seed 204 | 60 | 15,109 | 14,539 | 1.04 | 1 |
| Seed 205 | 60 | 2,205 | 2,381 | 0.93 | 1: **missed** |
| `heavy` | 50 | 5,000 | 4,455 | 1.12 | 1 |
| `gusty` | 40 | 6,108 | 3,565 | 1.71 | 1 |
| `kestrel` | 130 | 14,040 | | Full runs reach 78% of it | 90%: **missed** |
| `kestrel` with TLS | 80 | 8,640 | | 62% of plain text | 80%: **missed** |

The targets are for full runs, so no row shows that one is met.

## Not measured

This commit has no figures for `flat`, `storm`, rows of 256 B, one busy client, half the highest rate, overload, lost packets, or Valkey with 60 servers.
The journal has most of them for [earlier commits](earlier-figures.md), and for [the baseline](baseline.md).

[Scaling](earlier-scaling.md) has the figures for separate machines.
[The journal](java-and-go.md#how-a-lookup-waits) compares the languages, as `make time-interfaces` does.
