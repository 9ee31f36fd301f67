# Past its limit, a cluster of quiet rankers serves almost nothing on time (open)

**Found by** [the run with 2,520 rankers](../a-fleet-on-separate-machines.md). The read simulation now repeats it:

    sheaf-read-sim --trouble surge --surge 3 --rankers 2500 --deadline-ms 100 --shard-machines 1 --routers 3 --capacity 4458 --length-ms 16000

**Cause,** in the simulation. Each ranker holds back by its own answers, and at under three lookups a second it has too few. It takes five late ones to begin, and each moves its share by 7% at most.
The time between two of its lookups also counts as time with no queue, so it recovers merely by being quiet. With 1,000 rankers the same load settles. On real machines dials may add to this.

| Tried, in `experiments/storms-and-overload` | Capacity on time, 4 to 8 s into the overload | Lookups on time in the 4 s after it |
|---|---|---|
| As it is | 0% | 95.5% |
| Recovery counts only up to the last answer | 37% | 89.7% |
| An answer may move the share six times as far | 11% | 94.6% |
| Both | 47% | 86.7% |

None reaches the 80% that we promise, and each prolongs the refusals, so none was kept. Servers could tell readers which share to send, which needs a new field and was not tried.

**Test.** `KnownGapThousandsKeepMostOfTheCapacityOnTimeUnderOverload`.
