# A fleet on separate machines

2027-01-09. Code: `bench/machines`, `experiments/bare-network`.

## The questions

These were written before any machine was started. One machine cannot answer them: its 32 cores are shared by every role, and it has no links.

| Question | Aim | The smallest cluster that answers it |
|---|---|---|
| Does the rate grow with the machines? | 3.5 times the rate for 4 times the cores | Four units of about 50 cores, as four clusters and as one, alternately, three times each |
| Does it hold Kestrel's fleet? | 50,000 requests/s from 2,500 rankers at 180 x 3, with a deadline that the bare network keeps | About 1,200 cores, by the last series' cost of a call. The first cluster will correct that. |
| At 12 ms, how much does Sheaf add to the network's misses? | At most 1.5 times those of the bare network, run at the same moment | The first cluster, as 60 x 3 |
| Do lookups keep the gate when a zone is lost? | 99% on time in the 10 s after the loss, and after the return, at 60% of the highest rate | The first cluster |
| And through paced uploads of real-sized shards? | 99% on time in each cut-over | 60 x 3 with 800 million rows of 256 B, on about 450 cores. At 18 x 3, unpaced uploads did little harm, so that would show nothing. |

Except where 12 ms is named, the deadline is 100 ms. A cluster's rate is its highest probe with 99% on time. No machine is screened out.

## The answers

[The manual](earlier-scaling.md) has the tables, and `bench/results/2027-01-09-machines-*.txt` every report. **Four aims were missed, and the fifth was met in a way that means little.**

| Cluster | Machines; cores | Commit | Core-hours |
|---|---|---|---|
| Growth, a lost zone, 12 ms, and rehearsals of 180 x 3 and 6 x 3 | 79; 222 | `8036a3a6` | 140 |
| Uploads at 60 x 3 | 77; 438 | `81135bca` | 120 |
| 2,520 rankers | 256; 1,276 | `7027fa87` | 318, of which half was idle after the test |
| Uploads at 12 x 3 | 22; 68 | `7e2c7e5b` | 14 |

## The hosts decided most of it

Two days earlier, hosts withheld 1 to 5% of a machine's time. Now it was 10 to 25%, even at a low rate. The bare network's median went from 5 ms to 12 to 15, though it now shared its machines with Sheaf.

**We broke our rule against screening.** A client can steer round a slow server, but not round its own machine. In the first counted round at 8,000 requests/s, 21 rankers' machines had every lookup on time,
and three had 62 to 88%. We swapped out two whose hosts withheld over half their time before that round, and two more after it. Others then turned bad.
In the next two clusters, the machines that did best in 10 s of `quietest.py` got the rankers and routers. The last cluster was not screened.

**A gate of 99% punishes the larger cluster for this.** It has every bad machine, while some small clusters have none. Taken together, the four small clusters did much as the large one in round 2, and better in round 3:

| On time, at this rate in all | 5,600 | 8,000 | 10,400 | 12,800 | 15,200 | 20,000 |
|---|---|---|---|---|---|---|
| Round 2: four small; one large | 100; 99.8 | 98.3; 99.1 | 96.5; 98.6 | 96.2; 95.1 | 90.3; 86.5 | 76.5; 73.9 |
| Round 3 | 99.5; 99.9 | 100; 98.95 | 99.9; 98.4 | 99.6; 90.0 | 96.0; 82.7 | 75.8; 71.0 |

The ratio of 3.8 in lookups on time was chosen after we saw the runs, so it does not count as the answer. The shard count was the same at both sizes. More shards would have added calls.

**A ratio of misses says little when the bare network misses half.** Sheaf could not have scored over 1.5 to 1.9 by missing everything.

**The zone and the uploads were below the gate before their trouble began.** They show that neither caused a lasting outage, and no more. Both cuts had their worst second 10 to 12 s in, which the 10 s that we had chosen to judge leave out. We did not find why.

## What we learnt about Sheaf

- **Clients refuse lookups on a network that is merely slow.** At 12 ms they refused 47 to 64%, with the servers a fifth busy. The worst rankers' machines had 1 to 3% on time, where the bare network's worst had 9 to 28%.
- **Overload makes more work.** From 25,200 to 37,800 requests/s, calls a second hardly rose, but the rankers' CPU went from 49 cores to 131, and the nodes' from 56 to 106. Lookups on time fell from 25,000 a second to about 3,600 in the worst second,
  and were back at 34,000 in the sixth. Routers lost and redialled at least 868 connections that had gone silent, and began to log large lookups as slow. Nearly all of the nodes' rise was on the wide shards, from 21 cores to 67.
  So we suspect that clients left their routers and dialled those shards themselves. We took no profile.
- **Pacing is slow on a link with jitter.** At 60 x 3, with no lookups, the median writer took 266 s and one took 527 s, the last three minutes of it alone. Its host withheld a quarter of its time.
  In the deltas the median was 19 to 24 s, and the slowest 36 to 49 s.
- **A split plan wants its own machines.** With `--lanes 3` and no sample of traffic the plan was overlapped, with 27 calls a request instead of 19. On machines laid out for a split plan, that passed only 1,400 requests/s.
- **The control plane hardly notices 2,520 rankers.** Its three controllers used 0.1 to 0.2 cores. The 540 nodes formed a cluster in 4 s. The planner chose 3 lanes of 28, so six machines that we had meant for lanes held wide shards.

## Spoilt runs

| Run | What we did wrong |
|---|---|
| The first round of growth | It began 10 s late. In two steps, rankers started before their version was published, so the check did not know its number and counted 13,172 answers as wrong, all as `unknown_version`. Their bytes were not checked. The other three clusters passed 3,200, 2,000 and nothing. |
| The next round | It showed the planner no traffic, and one generator was not ready in time. |
| One small cluster of round 1 | Its publisher had no workload. |
| Lookups through uploads at 60 x 3 | We allowed 55 s for the last delta and the check, and the delta took 54. The driver killed the generators before they had checked or saved anything, and we had given the machines back before we looked. Only the publisher's own 2 requests/s remain, all right and on time. |

The repeat of that last run was at 12 x 3, for want of machine time. We had written above that so small a cluster would show nothing, and **whether pacing cures the crowding at full size is still open**.

At 180 x 3, the publisher's generator was twice not ready for the next probe. The report now names a missing generator, and adds up the others.
