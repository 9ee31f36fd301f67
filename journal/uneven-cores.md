# Cores that are not equally fast

## The problem

Near the max rate, runs failed in episodes of about half a second, with a quarter of the machine idle. We sampled every
core through full runs, and timed every batch. In an episode two of the eight server cores were saturated while the others were
half idle. In the engine, one thread took 7 ms for a batch and its neighbours 3 ms. The machine is virtual, and its host slows some
processors and not others. A real fleet has slow machines too.

Neither defence saw this. Batches went round the threads in turn, all of one size. A replica was avoided only once a call was
late enough to hedge, and a probe, which is empty, soon cleared it.

## Options

- **A.** Among threads that are equally free, choose the one whose recent batches were quicker.
- **B.** Rest a replica for 50 ms when its last few calls lag the others' by half a call, and by 0.6 ms.
- **C.** Shrink a slow thread's batches, by up to half.

The host's drift hides any of these between two runs. So every process changed variant each 0.4 s inside one full run of
`kestrel` (`experiments/read-path/uneven-cores.patch`). The share of requests that missed, on 24 cores of an AMD EPYC (Zen 5); a row is one run:

| | None | A | B | C | A and B | **All three** |
|---|---|---|---|---|---|---|
| Quiet rankers at 18,000 requests/s | 3.1% | 1.6% | | 2.2% | | 0.8% |
| The same | 3.4% | 2.2% | | | 2.2% | 1.1% |
| Quiet rankers at 20,000 | 5.1% | | 3.1% | | | |
| Quiet rankers at 23,000 | 16.5% | | 10.6% | | | |
| Direct at 50,000 | 0.5% | 1.3% | | | 1.0% | 0.6% |
| Direct at 60,000, saturated | 12.0% | 11.5% | | 12.3% | | 11.8% |

We took all three. Behind routers they remove two thirds of the misses, which is worth only a few percent of rate, since misses
rise steeply. In direct mode they did nothing for the misses, and the typical p99 at 50,000 fell from 8.9 to 8.0 ms. Resting a replica
at half the lag gave 3.6% and 11.5%, no better.

B undoes [an earlier choice](replica-choice-and-hedging.md#hedging-and-steering) not to steer by the latency of replies. It compares
a replica with the calls around it, so a delay in our own thread falls on all alike, and a mistake costs only a colder replica.
It is off for a reader that has a zone, whose other replicas are farther away.

## What did not help

Other splits of the cores for quiet rankers, in two alternating series of probes at 20,000 requests/s. The default had 94.8 and 96.2% on time;
unpinned routers of seven threads 99.7 and 92.0%; two more cores for the servers 96.2 and 87.1%; and no split at all 89.0 and 86.5%.

## Wrong guesses

For three runs we hunted a delay outside the engine, because its batches looked healthy during the episodes. We had lined the trace up
with the log's "offering" line, and the run starts 0.7 s after it.

## Left open

The episode below was [later traced and removed](a-slow-network.md#the-stall-at-a-retirement); both suspects were wrong.

Many runs have one episode about 7.2 s in, even at half the max rate. That is near the time at which the version from before the
rebalance retires, and 180 nodes free its memory at once. We have not confirmed the cause. One suspect is that the store's thread, which has
idle priority, holds the process's memory map while it unmaps. Another is the hypervisor taking the pages back.

It may also explain why quiet rankers' probes got no better, and perhaps worse, since `4250de2`, which had no split plan to rebalance to. Alternating, with 150
rankers; each cell has three runs:

| | `4250de2` | With split plans and the three changes |
|---|---|---|
| Zen 4: the best probe, requests/s | 12,474, 14,549, 12,474 | 11,114, 12,474, 11,550 |
| Zen 5, at 8,000 requests/s: p50, ms | 4.2, 4.6, 4.0 | 2.8, 2.3, 2.5 |
| On time at 14,000, the next probe | 99.96, 99.58, 99.88% | 99.94, 96.5, 93.7% |
| At 17,000 | 99.5, 99.6, 89.1% | 96.5, 98.0, 97.1% |
| At 20,000 | 98.7, 93.8, 73.6% | 99.3, 98.4, 97.5% |
| Zen 4, direct: the best probe | 26,729, 32,400, 36,365 | 36,365, 39,273, 37,791 |

The new code's misses at 14,000 came with 5 to 6% of calls hedged, against 0.5%, and it missed less at a higher rate a few seconds later. That looks like
a passing stall, not a lower capacity. In three more series, the probe at 14,000 had 97.2, 99.0 and 94.9% on time, and one about ten seconds later 98.9, 98.2 and 99.0%.
The host was withholding up to 2.7 cores by then, so that settles nothing.
