# The mixed path on separate machines

2027-01-07. Code: `experiments/growth`, `experiments/bare-network`. The figures and the method are [below](#the-figures-of-that-series),
and `experiments/growth/results` has every run's report.

## The question

At `d8e12f5`, default clients had 10 to 22% on time across machines at 12 ms and 1,200 requests/s. The rebuilt read path was to pass the gate there, or,
where the bare network cannot, to miss at most 1.5 times as often as that does. We measured five commits in 32 minutes on the same 109 virtual
machines, while the read path was still changing.

**The target was missed.** Six full runs had 95.2 to 98.7% on time, and 0.7 to 3.0 times the bare network's misses. The bare network itself passed in five of its
nine probes at that rate, and its share moved from 99.3 to 96.8% within two minutes. So a ratio from one pair is weak; running both at once would have been better.

## What changed in the method

- **The bare network takes the mixed path.** It sends 20 IDs to a router, which calls 15 wide shards, and then 3,820 IDs to the ten shards of a lane.
  That count came from a rehearsal's cache hits of 4%. The real runs had 8%, so it carried 4% too many bytes.
- **Every machine is screened under the same load.** The old score was stolen over busy time in a run, which says nothing of a machine that had no role
  in it. The rule was fixed before the machines started: within each size, keep those with the least stolen time, and give the best to the low shards and the routers.
- **A screening does not last.** Fourteen minutes after one, a router's machine was losing 4 to 9%, and the bare network had 93% on time. The last two series were
  screened afresh. Even so, one ranker's machine of twelve had 92% in the next full run.

## Where the misses are

**In calm spells, half or more are in a stall that comes every 2 s.** In the first run, 890 of 1,490 misses fell in the same 0.2 s of every 2 s, on all rankers' machines. We suspected
the benchmark's reading of the counters, then the heartbeats and the hot lists. It is none of them: with every Sheaf process stopped, the bare network had 202 of
304 misses in one such 0.2 s. We did not find what causes it. It alone costs 0.3 to 1% of requests, of the 1% that the gate allows.

**The rest go with the second hop, and with stolen time.** The default path's median is 0.8 ms above the bare network's, and 1.4 ms above that of the direct path.
We did not take that apart. Hedges were 1.0 to 1.2% of calls, well within their budget. The worst cut-over was 0.2 to 8 points below its whole run. It was not the same publish each
time, and we did not separate its cost from the hosts' noise.

**Direct calls beat the default here**, twice: 99.40% against 98.42%, and 98.91% against 95.24%. At 400 requests/s a router has almost nothing to merge (23.1 calls a request,
against 24.7 direct), so it only adds a hop. At 4,000 a router, a request makes 14.3 calls and costs the shard nodes 1.0 ms, not 2.8. We did not run the direct path at high rates.

## Left open

- **Before a rebalance, the default path is as bad as the last release's**: 8 to 16% on time, where direct calls have 90%. The client chooses by CPU, and a plain plan's 60 calls
  are too small to pay. It does not weigh the deadline.
- **Clients held back on an idle cluster.** At `1937410`, with servers at most a quarter busy, they refused 1,441 requests of a default run, and 312 of a direct one, which would otherwise
  have had up to 99.3% on time. Through routers they refused 69%: ten rankers had 4 to 29% on time, while two others had 89 and 93%. At `2e636ee` a run had 729 refusals and 590 other misses, with one ranker at 84% and
  eleven above 99.1%. By our reading, `calls/throttle.cc` ended only after 2 s of answers within 30% of the deadline, or 30 s with no late one. Here an idle lookup takes 40 to 50% of 12 ms,
  and the stall brings late ones, so once begun it went on. `083e547` and `3c52522` judge a queue against the usual latency instead. They came after the last run, and are untried here.
- **Twelve rankers do not spread evenly over three lanes.** The busiest shard served 2.1 to 3.6 times the mean, where the plan expects 2.0. With 120 rankers it served 2.1.
- Lost machines, lost packets, 180 shards and rows of 256 B were not run.

## A busy router

This was its first trial across machines. Three routers of 4 cores passed a full run at 12,000 requests/s and 50 ms, with 0.6 cores each in Sheaf, and 1.4 more outside it. Offered 19,200 and
24,000, the cluster kept 17,600 and 18,100 a second on time. The bare network, which cannot merge, had a median of 112 ms at 9,600.

## The figures of that series

`kestrel` ran as 60 x 3 with TLS and default settings, on AMD EPYC virtual machines in three zones. Their hosts were shared, and
they could differ in speed by a factor of two. Their traffic went through tunnels in user space, with an MTU of 60,000 and a round
trip of 2 ms or more, which is far slower than a data centre's network. It also stalled every 2 s, with or without Sheaf.

| Machines | Cores each | Ran |
|---|---|---|
| 60 | 2 | Three nodes each, for consecutive shards |
| 3 | 4 | A router |
| 12, or 24 above 1,200 requests/s | 4 | Quiet rankers, at 100 requests/s each |
| 3 | 2 | etcd and a controller |
| 1 | 4 | The publisher, and a ranker of 2 requests/s |

- The workload has `--scale 0.1`: 2 million rows, and requests of the full size. A rebalance gave [3 lanes of 10 shards](../docs/reference/placement.md), and 30 wide ones.
- A *full run* lasts 60 s, with all of [the benchmark's trouble](../bench/method.md#the-standard-workloads): 240 replica pauses, six router pauses, a wide shard's replica
  killed for 30 s, a laned one's isolated for 3 s, three deltas and a rebuild. The victims are not aimed at the busiest replica. A *probe* has only the pauses.
- *Screened* machines are those of 109 that lost least time to their hosts in 10 s of the same load, before the series.
- The *bare network* is `experiments/bare-network`, which sends the mixed path's messages over plain TCP for 15 to 30 s, just before or after a run.
  It has no TLS, rows, merging or hedging, and no trouble.

Each row is one run. Every answer was checked, and none was wrong. The reports are in `experiments/growth/results`.

### At 12 ms

Full runs on the default path, at 1,200 requests/s. Each missed the gate. The aim of missing at most 1.5 times as often as the bare network was met in
three of the six, and in two of those the bare network had a bad spell.

| Commit | Machines | On time | Worst cut-over | p50, ms | Bare: on time | Bare: p50, ms | Misses, over the bare network's |
|---|---|---|---|---|---|---|---|
| `2e636ee` | Screened | 98.36% | 95.06% | 5.5 | 99.34%; 96.80% | 4.8 | 0.8 |
| `2e636ee` | Screened | 98.17% | 94.26% | 5.5 | 99.46%; 99.34% | 4.6 | 3.0 |
| `629a789` | Screened | 98.42% | 98.27% | 5.7 | 99.08%; 99.03% | 4.9 | 1.7 |
| `1937410` | Screened 14 minutes before | 95.24% | 86.84% | 5.9 | 92.93% | 5.7 | 0.7 |
| `2dfaa84` | Screened | 98.71% | 97.65% | 5.8 | 98.42%; 99.16% | 5.0 | 1.1 |
| `8f47ff5` | Unscreened | 97.93% | 97.65% | 6.0 | 98.76% | 5.2 | 1.7 |

In the second row, over half of the misses were lookups that a client refused, having taken late replies for overload. Clients now
[allow for a slow network](../docs/internals/read-policy.md#overload) in judging that, which [a later series](a-run-at-full-size.md#the-stand-in-again) measured.

Deltas were published in 1.1 to 1.4 s, and the rebuild in about 2 s. Every ranker had each within 5 s.

The other [paths](../docs/use/lookups.md#paths), at the same rate on screened machines:

| Plan | `path` | Run | Commit | On time | p50, ms |
|---|---|---|---|---|---|
| Rebalanced | `"direct"` | Full | `629a789` | 99.40%, with 98.84% in the worst cut-over | 4.4 |
| | `"direct"` | Full | `1937410` | 98.91%, with 99.03% in the worst cut-over | 4.8 |
| | `"routers"` | Probe | `1937410` | 26% | Late |
| Plain | The default, which uses routers there | Probe | `1937410` | **8%** | Late |
| | `"direct"` | Probe | `1937410` | 90% | 6.7 |

So on a slow network, **rebalance before you rely on a short deadline**. With few rankers `"direct"` saves another millisecond, but its
calls to the wide shards are never merged. Most misses through routers were those refusals too.

### The highest rate

No rate that was tried passes at 12 ms, so these runs have longer deadlines too. CPU is that of Sheaf's own processes, in ms a request. With the tunnels,
the whole machines used about three times as much.

| Deadline, ms | Requests/s | Run | Commit | Gate | On time | p50, ms | Calls a request | CPU: ranker, router, shard nodes |
|---|---|---|---|---|---|---|---|---|
| 12 | 2,400 | Probe | `2dfaa84` | Failed | 97.5%; bare 97.6% | 6.3 | 22.1 | 0.93, 0.58, 2.23 |
| | 4,800 | Probe | `2dfaa84` | Failed | 94.0%; bare 83.3% | 7.4 | 20.0 | 0.86, 0.39, 1.73 |
| 25 | **2,400** | Full | `1937410` | Passed | 99.94% | 6.0 | 21.5 | 0.92, 0.54, 2.20 |
| | 4,800 | Full | `629a789` | Failed in a cut-over | 99.58% | 6.8 | 18.8 | 0.88, 0.35, 1.54 |
| 50 | **12,000** | Full | `629a789` | Passed | 99.85% | 9.2 | 14.3 | 0.82, 0.15, 1.01 |
| | 14,400 | Full | `2e636ee` | Failed in a cut-over | 99.27% | 9.7 | 13.7 | 0.80, 0.12, 0.88 |
| | 19,200 | Probe | `1937410` | Failed | 91.5% | 20.7 | 13.6 | 0.79, 0.14, 0.81 |
| | 24,000 | Probe | `1937410` | Failed | 75.4% | 31.5 | 11.8 | 0.73, 0.11, 0.68 |

A busier router merges more, so a request gets cheaper as the rate grows. Beyond the highest rate, about 18,000 requests/s stayed on time.
[The read policy](../tests/read_sim/README.md) has simulated overload from 2,500 rankers.

The sizing model's costs come from the full run at 12,000 requests/s. A shard node's part for rows, 0.2 ms at 64 B and 0.8 ms at 256 B, is taken from
[the last release's fit](scaling-at-d8e12f5.md#capacity-model) over two row sizes. The rest is put down to calls.
