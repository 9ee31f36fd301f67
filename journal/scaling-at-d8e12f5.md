# Scaling at d8e12f5

2027-01-07. These are the manual's figures as release `d8e12f5` gave them, moved here when the read path was rebuilt. Clients then went
through routers by default, and "now" and "today" below mean that release. Its `experiments/growth` repeats them, and its manual has
the commands. [The mixed path on separate machines](mixed-path-on-separate-machines.md) is the sequel.

Sheaf has run as 180 shards x 3 replicas on 223 virtual machines, on 37, and on one. The network between those machines
[cannot meet 12 ms by itself](#the-network), so **their figures are for a deadline of 100 ms**, unless they give another. The
12 ms gate has been passed only on one machine. No answer in the runs below was wrong.

| Target | Separate machines, 100 ms | One machine, 12 ms |
|---|---|---|
| The promises hold through cuts, loss, skew, a destroyed machine and a power cut of all servers | [Met](#the-promises-on-separate-machines) | [Met](../tests/checker/README.md#faults-on-emulated-hosts) |
| `kestrel` on 180 x 3: fan-out at most 60, busiest shard at most 1.5 x the mean, none above twice its share | [Met](#180-x-3): 59.2, 1.09 and 1.93 | Met: 59.0, 1.02 and 1.91 |
| `flat` on 180 x 3: the same three figures | [152, 1.05 and 1.96](#180-x-3) | [180, 1.04 and 1.03](#180-x-3-on-one-machine) |
| 180 x 3 passes the gate with quiet rankers, TLS and trouble | [At 3,000 requests/s](#180-x-3). At low rates it passes at 50 ms, or 25 ms direct. **Missed** at 12 ms. | [At 1,500 requests/s](#180-x-3-on-one-machine) |
| 4 x the machines give 3.4 x the rate | [4.0 x](#growth) on 10 to 37 machines, though no full run passed at the middle size; 4.0 x on 55 to 217, in probes | |
| The gate holds with a machine or a zone lost, 0.1% packet loss, or a slow machine | [Met](#lost-lossy-and-slow-machines), but a lost zone only at 45 x 3: **missed** at 180 x 3 | [Met](#lost-lossy-and-slow-hosts), but **missed** in half the runs with a zone lost |
| A version reaches 2,500 rankers within 5 s | [3.5 to 3.7 s](#2500-rankers) at 4 short requests/s each; **missed** at 2, with 5.5 to 6.4 s | **Missed**: 5.7 s at 2 requests/s each |
| The outside checker passes during each live operation | | Met |
| 10 x the rows cost at most 10 x the publish time and memory | | Met: [9.3 x and 10.0 x](#ten-times-the-rows) |

All runs have TLS, and each figure is from one run. Those on one machine go through routers, and are of `ade52a0` unless they say
otherwise.

## Separate machines

They were AMD EPYC virtual machines on shared hosts. They could differ in speed by a factor of two, and some lost up to half
of their time to their hosts. Their traffic went through tunnels in user space, with an MTU of 60,000 and a round trip of 2 to
3 ms, which is far slower than a data centre's network. The largest cluster had 223, in three zones:

| Machines | Cores each | Ran |
|---|---|---|
| 183 | 1 | Three shard nodes each, nine of them spares |
| 21 | 3 | A router |
| 15 | 3 | 8 rankers each. Direct rankers instead had one machine each, among the routers'. |
| 3 | 3 | etcd and a controller |
| 1 | 3 | The publisher, and one ranker |

Its figures are of `ade52a0`. The runs depart from the benchmark and the defaults in these ways:

- The deadline is longer than 12 ms, as stated beside each figure.
- The workload has `--scale 0.1`: 2 million rows, and requests of the full size.
- The machines were chosen from 256 for having the least stolen time, and the routers got the best.
- A machine's nodes ask for three consecutive shards, which are of one lane, so that a request calls fewer machines.
- TCP uses Reno, with `tcp_slow_start_after_idle = 0`. We measured no gain from either.

A full run has all the workload's trouble. A probe lasts 6 s, and has only its pauses.

### 180 x 3

Full runs. Mean fan-out was 59.2, the busiest shard served at most 1.09 times the mean, and the largest stored 1.93 times its share.

| Rankers | Deadline, ms | Requests/s | Gate | On time | Worst cut-over | p50, ms | p99, ms |
|---|---|---|---|---|---|---|---|
| 120, through routers | 100 | **3,000** | Passed | 99.74% | 99.59% | 20.5 | 71 |
| | 100 | 3,600 | Failed | 98.10% | 97.50% | 26.1 | |
| | **50** | 500 | Passed | 99.91% | 99.81% | 15.5 | 39 |
| | 35 | 500 | Failed | 98.64% | 97.49% | 15.5 | |
| 18, direct | 40 | 360 | Passed | 99.94% | 99.63% | 7.7 | 23 |
| | **25** | 360 | Passed | 99.17% | 99.03% | 8.1 | 24 |

At 12 ms, probes at the same low rates had 83% on time direct, and 27% through routers. At 3,000 requests/s, deltas reached every ranker in 2.2 to 3.7 s, and the rebuild in 4.3 s.

| Probes through routers, 100 ms | Plain hashing | 4 lanes, the planner's choice | `flat`, which got 2 lanes |
|---|---|---|---|
| Mean fan-out | 180 | 59.2 | 152 |
| Busiest shard; largest shard | 1.15; 1.03 | 1.05; 1.93 | 1.05; 1.96 |
| Highest probe that passed, and the next, requests/s | 600; 1,200 | 3,600, the highest tried | 600, the only one tried |
| p50 at 1,200 requests/s | 35.8 ms | 17.3 ms | |
| A full publish | 4.3 s; 6.4 s | 3.4 to 5.3 s | 4.0 s |

`sheaf rebalance` went from plain hashing to 4 lanes in 16 s.

### The network

`experiments/bare-network` sends the same messages over the same machines, with plain TCP and no other work. It neither merges
nor hedges them, and nothing pauses. **It misses 12 ms by itself.** These probes are from an earlier and worse choice of
machines, with 24 routers.

| | Requests/s | Bare network: p50, ms | p99 | On time | Sheaf: p50, ms | On time |
|---|---|---|---|---|---|---|
| Direct, 12 ms | 240 | 7.9 | 33 | 79% | 9.3 | 72% |
| | 1,200 | 8.5 | 53 | 74% | 9.8 | 67% |
| Through routers, 50 ms | 600 | 18.3 | 77 | 96% | 18.4 | 99.4% |
| | 1,200 | 20.9 | 342 | 83% | 20.7 | 96% |
| | 2,400 | 28.6 | 2,413 | 69% | 27.4 | 88% |

[The journal](what-breaks-first.md#4-separate-machines) says where the time goes, and what was tried.

### Lost, lossy and slow machines

Through routers at 100 ms, at half or 60% of 3,000 requests/s.

| Trouble | Run | Requests/s | On time | |
|---|---|---|---|---|
| Every machine loses 0.1% of the packets that it sends | Full | 1,500 | 99.94% | Worst cut-over 99.91%. Deltas took 2.4 to 2.7 s to publish, not 1.8. |
| A shard machine and a router are each 10 ms slow | Full | 1,500 | 99.96% | 10 ms is little at this deadline. |
| A machine with three shard nodes is destroyed | 90 s, pauses | 1,800 | 99.99% | Without the publisher's ranker. Spares restored full replication after 62 s; `replace_after_s` is 60. |
| A zone's servers are cut off for 25 s, while its rankers go on | 55 s, pauses | 1,800 | **95.7%** | The other zones' rankers had 99.9%. Its own had 87%, since they took about 7 s to find a router elsewhere. Full replication returned within 3 s of the zone. |
| The same, with clients that [keep a router of another zone](what-breaks-first.md#4-separate-machines), as they now do, on the 217 machines below | 45 s, pauses | 1,800 | **98.0%**; **98.1%** | The outage was gone. Some machines lost 45% or more of their time to their hosts, and the second run had 98.7% before the cut. |

On 31 machines with 45 x 3, `4f28946` passed all four cuts of a zone.

### Growth

Through routers at 100 ms, in requests/s. Four *units* ran as four clusters at once, then as two, then as one, so every size had
the same machines. Each cluster had one more machine for its controller, etcd and publisher.

**On few large machines**, at `33abf04`, with no choice of machines. A unit is three shard machines with 4 cores and 45 nodes
each, three routers with 3 cores, and three machines with 2 cores and 8 rankers each.

| Units | Shards | Fan-out | Full runs that passed | Full runs that failed | Highest probe that passed, by cluster | The same for the bare network |
|---|---|---|---|---|---|---|
| 1 | 45 | 27 | Two at 800 | Two at 800; all four at 1,000 | 900; 900; 1,200; under 900 | 900; 600; 600; under 600 |
| 2 | 90 | 54 | **None** | Both at each of 1,400, 1,600 and 2,000 | 3,000, the highest tried; 2,400 | 1,200; 1,200 |
| 4 | 180 | 59 | 2,800; 3,200 | Another at 3,200 | 3,200 | 2,400 |

Four times the machines gave **4.0 times** the rate in full runs, though half of the runs at either end's rate failed. In probes
it was 3.6 times the middle small cluster's, and 2.7 times the best one's. Five of the six runs of two units had over 99.6% on
time, and failed only in cut-overs, in bursts that [the journal](what-breaks-first.md#5-growth) describes.

**On many small machines**, at `ade52a0`, in probes only. A unit is 45 shard machines, six routers and three rankers' machines,
all as in the cluster of 223.

| Units | Machines | Shards | Highest probe that passed, by cluster | Bare network at 500 a unit: on time |
|---|---|---|---|---|
| 1 | 55 | 45 | 900; 1,100; 1,100; 1,300, though 1,100 failed | 99.8 to 100% |
| 2 | 109 | 90 | 1,000; 2,600, though 2,200 failed | 75%; 99.8% |
| 4 | 217 | 180 | 4,400 | 99.3% |

That is **4.0 times** the middle small cluster's rate, and 3.4 times the best one's. The routers' machines are the limit in both
series: about two thirds or more of their CPU is spent outside Sheaf, carrying packets.

### The promises on separate machines

At `0aefe36`, the outside checker recorded for 21 minutes from two machines. Nine others,
of 2 cores each, ran 10 x 3 shard nodes, six spares, and three routers, controllers and etcd members. Their clocks jumped
either way by 10 ms to 4 hours, and were up to 11 hours off: about every 2 s for ten minutes, and 50 times a second for
three minutes. The jumps excuse no lookup.

| Fault | Times |
|---|---|
| A zone is cut off both ways | 2 |
| A zone is cut off: outgoing only; incoming only; from the other servers but not from the clients | 1 each |
| Two zones are cut off | 1 |
| Power cut of one machine | 3 |
| Power cut of all shard machines; of all the others | 1; 2 |
| Power cut of every server, while publishers are at work | 3 |
| The same within 0.7 s of a confirmed publish, delta or rebalance. One zone's shard nodes return alone, and the version is read in full. | 3 |
| The leading controller is killed | 16 |

A power cut kills the processes and drops all unsynced writes. The clients kept their power. In 3,261,061 lookups and 842
versions, no promise or other rule was broken, and none of the 778,637 owed lookups failed. While the publishers ran, the
longest wait between two publishes was 15 s.

| The leading controller is killed, and the clock of etcd's leader | Times | Until a status names a new leader |
|---|---|---|
| Is left alone | 3 | 2.6 to 2.9 s |
| Goes back an hour, a second before | 3 | 2.6 s |
| Goes back an hour, just before or after | 10 | 3.3 to 3.6 s |

A run of five minutes at `4ad8966`, on 15 machines with 3 x 3 shard nodes, had two other faults. Every server lost 1% of its
packets, and then one zone 30%; and a shard node's machine was destroyed, and the spare took over unaided. In 157,698 lookups
and 136 versions the checker found nothing, and none of the 37,860 owed lookups failed.

## 2,500 rankers

The time from the start of a delta's publish until the last ranker has an answer from it.

| Where | Rankers | Requests/s each | Publish returns | Reaches all | Controllers' and etcd's CPU in the run |
|---|---|---|---|---|---|
| The 223 machines at `ade52a0`; three deltas in a full run | 120 | 25 | 1.6 to 1.9 s | 2.2 to 3.7 s | 14.8 s |
| The same, with requests of 4 IDs | 2,505 | 4 | 1.6 to 2.1 s | 3.5 to 3.7 s | 15.7 s |
| | 2,505 | 2 | 1.6 to 1.8 s | 5.5 to 6.4 s | 14.9 s |
| One machine, 60 x 3; the slower of two deltas | 25 | 2 | 1.6 s | 4.6 s | 2.4 s |
| | 2,500 | 2 | 1.8 s | 5.7 s | 2.8 s |

Routers serve a version once its publish returns. The rest is the wait for each ranker's next request. Arrivals are random, and
at 2 requests/s the longest such wait among 2,500 averages 4.2 s. So even after an instant publish, one delta in nine would take
over 5 s. On the 223 machines the rebuild reached all 2,505 in 6.1 s, or in 8.4 s at the lower rate.

On one machine a delta is slower, because the leader paces the catalog among the 180 nodes
that share it: 1.7 s while it serves lookups, against 0.6 s when idle.

The runs with 2,500 rankers had a deadline of 1 s. With requests of 4,000 IDs they would be 1.7 times the max rate of the 223 machines.

### Overload

Lookups on time a second, when 2,500 rankers offer more than the cluster can serve. Nothing pauses or fails. "Before" is `a86f0d2`, whose clients
[multiplied the load](quiet-clients-overload.md). Lookups now make 1.02 to 1.24 calls to routers each. A range is of three alternating runs.

| Cluster | Offered a second | Deadline | Before | Now | Few rankers; one run |
|---|---|---|---|---|---|
| One Zen 3 machine, with three routers of one core; 8 s | 10,000 | 12 ms | 200 to 625 | 3,166 to 5,232 | |
| | | 100 ms | 2,598 to 4,216 | 2,204 to 5,132 | |
| | | 1 s | 14 to 43 | 4,477 to 5,828 | |
| 37 machines, with 45 x 3 and nine routers; 20 s | 10,500 | 100 ms | 4,436 to 5,976 | 5,163 to 6,338 | 5,734 |
| | | 1 s | 5,737 to 7,481 | 8,069 to 8,900 | 8,898 |
| The same, with routers' and rankers' links capped at 1.2 Gbit/s | 7,000 | 100 ms | 319, one run | **812**, one run | **576** |
| | | 1 s | 413 to 561 | 3,122 to 3,259 | 4,304 |

The one machine had 32 cores, and ran `5bcb459` (`experiments/growth/run.sh scratch overload`). The 37 had servers of `ffe2108` throughout, and "few" is 72.

**A router does not count the time that its answers wait for a full link.** With a short deadline most then arrive late instead of being refused,
however few the rankers. Give routers [enough network](#capacity-model).

## One machine

24 cores of an AMD EPYC (Zen 3) virtual machine, over loopback. As root:

```sh
make build
RATE=1500 taskset -c 0-23 scripts/in-env.sh experiments/growth/run.sh scratch \
  full-run lanes plain flat wide-rows troubles rankers many-rows
```

### 180 x 3 on one machine

Full-size `kestrel` and 100 quiet rankers. The rankers have 3 cores, two routers have 8, and the 540 shard nodes share 13.

| Full run, requests/s | Gate | On time | Worst cut-over | p50, ms | p99, ms | Rebuild visible |
|---|---|---|---|---|---|---|
| 1,500, at `4f28946` | Passed | 99.90% | 99.82% | 2.9 | 8.6 | 17.8 s |
| 2,000 | Failed | 99.44% | 97.89% | 3.9 | 10.9 | 21.5 s |

Probes of 2 s:

| Requests/s | 4 lanes: on time | p50, ms | Plain hashing: on time | p50, ms | 4 lanes, 256 B rows, scale 0.1: on time | p50, ms |
|---|---|---|---|---|---|---|
| 500 | 100% | 1.7 | 99.9% | 3.7 | 99.9% | 3.9 |
| 1,000 | 100% | 1.8 | 29.5% | | 86.6% | 8.0 |
| 2,000 | 99.9% | 3.0 | 5.4% | | 84.1% | 8.9 |
| 3,000 | 61.3% | 10.6 | 6.3% | | 25.5% | |

A full publish took 5.0 s with lanes and 3.2 s without. The machine matters: a quiet Zen 5 host passed a full run at 2,000 requests/s
at `4ad8966`, and on a busy one even probes at 1,000 failed, at either commit.

`flat` got no lanes here, so its fan-out is 180. Its busiest shard serves 1.04 times the mean, and its largest stores 1.03 times its
share. These are counts from 1,645 requests at scale 0.1, at `2c551fd`, at 200 requests/s with a deadline of 1 s.

### Lost, lossy and slow hosts

30 x 3 at scale 0.1, on nine [emulated hosts](../tests/checker/README.md#faults-on-emulated-hosts) and three routers, with an MTU of 9,000 and no
pauses or publishes. The highest probe that passed was 4,000 requests/s, and 6,000 failed. A run lasts 6 to 22 s.

| Trouble | Requests/s | On time | |
|---|---|---|---|
| None | 2,400 | 100% | |
| A host with ten replicas is lost | 2,400 | 99.99% | Spares restored full replication after 16 s. |
| A zone is cut off for 4 s; six runs at `4f28946` | 2,400 | **93.8%, 94.9%, 97.1%**, 99.07%, 99.72%, 99.98% | Full replication returned 2.9 to 3.5 s after the zone. Such failures are [a stall of 0.4 s, about when a new leader is elected](what-breaks-first.md#6-left-open). |
| Every host loses 0.1% of its packets | 2,000 | 100% | |
| A shard host is 10 ms slow; a router is | 2,000 | 100%; 100% | |

### Ten times the rows

Rows of 64 B with random IDs, in tables of 5 million, on 60 shards x 1 replica, on 24 cores of a Zen 5 virtual machine.

| Rows | Publish | Shard nodes' CPU | Memory in rows and indexes |
|---|---|---|---|
| 20 million | 1.5 s | 15.1 s | 1.51 GB |
| 200 million | 13.9 s | 140.5 s | 15.08 GB |

## Limits

The two times here are from earlier commits.

| What grows | How | Consequence |
|---|---|---|
| Machines that a router calls | With the cluster, up to the fan-out | Where that is [dear](#the-network), give a machine consecutive shards, or put more nodes on fewer, larger machines. |
| Calls for a request | Each router merges only its own requests | More routers at the same rate make more calls. Use few busy ones. |
| A rebalance's connections | Shards x nodes: 97,200 at 180 x 3 | On one machine that takes 26 s even for few rows, so get a new plan from a full publish instead. |
| A router's open files | One for each thread and shard node | |
| The leader's work for a publish | With the square of the node count | |
| Starting many nodes on few cores | A TLS handshake for each connection | 540 nodes on 2 cores form a cluster in 28 s. |

## Capacity model

**This is an extrapolation, 35 times beyond the fastest run that it is checked against.** It counts CPU, memory and bytes.
It does not show that such a cluster would pass the gate.

A request has 4,000 IDs, of which the cache answers 30%, and a fan-out of 59. Its CPU has a part for bytes, and a part for
each call that is left after merging. Both are fitted to the probes of 180 x 3 with lanes on one quiet Zen 5 machine, at `4ad8966`: the bytes to the
difference between the row sizes, and the calls to the rest.

| CPU a request, ms | 64 B rows | 256 B rows | For each call |
|---|---|---|---|
| Routers | 0.18 | 0.73 | 0.027 |
| Shard nodes | 0.14 | 0.55 | 0.039 |

| Check | Requests/s a router | Calls a request | Routers: model, measured | Shard nodes: model, measured |
|---|---|---|---|---|
| 500 requests/s, in the fit | 250 | 61 | 1.8, 2.0 | 2.5, 2.7 |
| 7,000 requests/s, in the fit | 3,500 | 23 | 0.80, 0.82 | 1.03, 0.97 |
| 3,000 requests/s, 256 B rows | 1,500 | 37 | 1.7, 1.7 | 2.0, 2.1 |
| 3,000 requests/s, plain hashing | 1,500 | 84 | 2.4, 1.9 | 3.4, 2.2 |
| 2,000 requests/s on [one Zen 3 machine](#180-x-3-on-one-machine) | 1,000 | 46 | 1.4, 2.1 | 1.9, 3.0 |
| 3,200 requests/s on [37 machines](#growth), full run | 267 | 50 | 1.5, 2.0 | 2.1, 3.3 |
| 500 requests/s on [223 machines](#180-x-3), full run | 24 | 68 | 2.0, 4.6 | 2.8, 8.1 |
| 3,000 requests/s on the same | 143 | 59 | 1.8, 2.5 | 2.4, 3.8 |

**On separate machines the model is too low:** at their max rates, routers used 1.3 to 1.4 times its CPU, and shard nodes 1.6 times.
That includes the run's publishes. At a low rate, idle work makes the gap wider. It counts Sheaf's own processes, and not the
tunnels: in the largest run the routers' whole machines used 9.5 ms a request, and the shard machines 21 ms.

For 250,000 requests/s over 2.4 billion rows of 256 B, each of 60 routers gets 4,200 requests/s, so take 23 calls a request.
The machines are sized to be at most 60% busy with one zone of three lost. At the costs measured on separate machines, the same
margin would take 70 to 75 routers, and 10 cores and `threads = 3` on the shard machines.

| | In all | Machines |
|---|---|---|
| Routers | 340 busy cores; 257 GB/s of rows out, 180 GB/s in | 60, each with 16 cores, `threads = 15` and 100 Gbit/s. Each sends 34 Gbit/s, or 51 with a zone lost. |
| Shard nodes | 360 busy cores; 180 GB/s out; 3.6 TB a version (rows + 10.6 B, x 1.9 for lanes, x 3) | 180 with three nodes each at `threads = 2`, 8 cores, 96 GB (three versions are 61 GB) and 25 Gbit/s. Each sends 8 Gbit/s, or 12. |
| 2,500 rankers | | Each receives 0.8 Gbit/s. |
| A full publish | 3.6 TB to upload | About 5 minutes from one machine at 100 Gbit/s, so write it from many ranks. |
