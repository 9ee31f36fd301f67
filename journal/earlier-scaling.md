# Earlier builds on separate machines

2027-01-10. The scaling page as it stood at release 0.2.0. Each section names the commit that it measured.
[Performance](../docs/reference/performance.md) has the current figures.

| Aim | Result |
|---|---|
| 3.5 times the rate for 4 times the cores | **Missed**: at most 3.1 times at the gate. Overloaded, it kept 3.8 times as many lookups on time. |
| 50,000 requests/s from 2,500 rankers at 180 x 3 | **Missed**: 25,200 passed. The bare network could not carry 50,400 either. |
| At 12 ms, at most 1.5 times the bare network's misses | **Met**, at 1.2 to 1.3, but both missed most lookups. |
| The gate holds when a zone is lost | **Missed**: 96.7 to 98.6% on time, against 97.9 and 98.5% before. |
| The gate holds through paced uploads of real-sized shards | **Missed**: 96.8 to 98.8% on time, against 98.6% between them. |

## Separate machines

These were AMD EPYC virtual machines in three zones, which can differ in speed by a factor of two. Their traffic went through tunnels in user space, with a round trip of 2 ms or more.
**Their hosts typically withheld 10 to 25% of the processor time, and over 60% on some machines.** By [the benchmark's rule](../bench/method.md#the-gate) that voids the runs, so they show little about latency on dedicated hardware.

Unless stated, the deadline is 100 ms, and the workload is `kestrel` with 2 million rows of 64 B and requests of 4,000 IDs. Clients have default settings and TLS.
A *probe* lasts 6 s and has the benchmark's pauses. The *bare network* sends the same messages over plain TCP, with no rows, hedging or trouble.

Every answer counted here was checked, and none was wrong. [The driver](../bench/README.md#separate-machines) repeats the runs.
[The journal](a-fleet-on-separate-machines.md) has the choice of machines and the spoilt runs, and `bench/results` has the reports.

### Growth

48 x 3 ran alternately as four clusters of 48 cores and as one of 192, on the same machines, at `8036a3a6`. Figures are in requests/s.

| Round | Highest probe that passed: 48 cores | 192 cores | Most on time: 48 cores, mean | 192 cores | Ratio |
|---|---|---|---|---|---|
| 1 | 2,000 to 3,200 | None; 98.7% at 5,600 | 3,560 | 13,620 | 3.8 |
| 2 | 1,400 to 3,800 | 8,000 | 3,820 | 14,800 | 3.9 |
| 3 | 3,200 | 5,600 | 3,790 | 14,220 | 3.8 |

### 2,520 rankers

180 x 3 ran on 250 machines with 1,246 cores, at `7027fa87`. The rankers arrived over 22 s. Each row is one probe. The bare network ran just after, without the calls through routers.

| Requests/s | On time | p50, ms | Bare: on time | Bare: p50, ms |
|---|---|---|---|---|
| 12,600 | 99.4% | 14 | | |
| **25,200** | 99.2% | 18 | 96.0% | 13 |
| 37,800 | 40.8% | Late | | |
| 50,400 | 24.8% | Late | 4.3% | 779 |

Past its limit, the cluster served fewer lookups on time than at 25,200. It was recovering as each probe ended.

### At 12 ms

60 x 3 served 1,200 requests/s for 60 s, with all the benchmark's trouble, on 64 machines at `8036a3a6`. The bare network ran on them at the same moment.

| On time | Refused by the client | Bare: on time | Misses, over the bare network's |
|---|---|---|---|
| 21.4% | 64% | 34.5% | 1.20 |
| 34.0% | 49% | 46.4% | 1.23 |
| 33.7% | 47% | 48.2% | 1.28 |

The bare network's median was 12 to 15 ms, and that build's clients took the delay for overload.
[On quieter hosts](a-run-at-full-size.md#the-stand-in), `f37b9fc` had 93 to 98.8% on time. Allow a deadline of about five times the median latency.

### A lost zone

The cluster of 192 cores lost a zone's servers, with the leader, for 16 s. Later that zone lost power for 14 s. Its rankers kept running. Each figure is the share on time over 10 s, in one run.

| Requests/s | Before | Cut off | Reconnected | Power lost | Restarted | Worst second |
|---|---|---|---|---|---|---|
| 4,800, or 60% of the highest rate | 97.9% | 98.6% | 98.4% | 97.9% | 98.4% | 63%, 12 s into the cut |
| 7,200 | 98.5% | 96.7% | 97.8% | 97.7% | 98.6% | 83%, 10 s into the cut |

### Uploads

These have rows of 256 B, at Kestrel's 13 million for each shard, with three deltas of 5% and no faults. Half of the shard machines also ran a writer.

| Shards | Commit | Requests/s | On time in each delta | A delta is visible after | The full publish |
|---|---|---|---|---|---|
| 12 x 3 | `7e2c7e5b` | 300 | 96.8%; 98.8%; 98.8% | 26 to 29 s | 316 s |
| 60 x 3 | `81135bca` | 600 | Not recorded | 43 to 54 s | 540 s |

[All 2.4 billion rows](a-run-at-full-size.md#full-size) have been served only without [pacing](../docs/use/publishing.md#sharing-a-link-with-lookups), at `2fe122c`. A delta took 16 to 18 s, and 29% of lookups were on time during its upload.

## Sizing for 250,000 requests/s

**This is an extrapolation, ten times beyond the highest rate that passed, and with rows four times as wide.** It does not show that such a cluster would keep 12 ms.

| Measured CPU, ms a request, without the tunnels | Shard nodes | Routers | Ranker |
|---|---|---|---|
| 180 x 3, rows of 64 B, 25,200 requests/s | 2.2 | 0.6 | 2.0 |
| 6 x 3, one node on each machine, rows of 256 B, 2,400 requests/s | 2.3 | 0.2 | 2.3 |

The first is mostly the cost of 42 calls, and the second that of 1 MB of rows. For 180 x 3 we add them. For 21 x 3 we add 0.7 ms to the second, for a router's 13 calls.
The cores below are then at most 60% busy with one zone lost. [`sheaf plan`](../docs/operate/operations.md#size-a-cluster) gives the memory, disk and traffic, for 2.4 billion rows of 256 B with room for a rebuild.

| | 180 x 3, three nodes on each machine | 21 x 3, one node on each machine |
|---|---|---|
| [Plan](../docs/reference/placement.md) | 3 lanes of 30 shards, and 90 wide | 3 lanes of 7, overlapped |
| A ranker's calls | 31 | 8 |
| Busy cores in shard nodes | 1,130 | 750 |
| Shard machines | 90 of 26 cores, and 90 of 6 | 63 of 32 cores |
| The fullest machine's memory for rows; its disk | 63 GB; 87 GB | 160 GB; 222 GB |
| The busiest machine's traffic; with a zone lost | 23 Gbit/s; 35 | 34 Gbit/s; 50 |

Either needs up to 48 routers of 8 cores. Each of 2,500 rankers takes 0.85 Gbit/s and under half a core. Prefer one node on each machine: it needs 30% fewer cores, and a request waits for fewer servers.
