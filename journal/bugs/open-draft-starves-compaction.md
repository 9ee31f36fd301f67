# An idle draft starved compaction

**Found by** a model tester. With any draft open, files reached 3.29 times the retained rows, where 2.3 is promised.

**Cause.** While a draft was open, upkeep took one step in 500 ms, however much was dead.

**Fix.** It gives way only until dead rows are a third of the live ones, and never during a purge or while a damaged file waits to be rewritten. The check now reaches 2.22 times.

**Cost.** An overdue sweep shares the disk with uploads. **Test.** `NodeUpkeepTest.AnOpenDraftDoesNotSlowASweepThatIsOverdue`.

## On busy processors

The check still failed beside compilers, at 3.17 and 2.82 times. **Wrong guess:** the low priority of upkeep. Uploads and seals have the same, since all share one thread.

**Cause.** They took turns, whatever their size. When the thread is the bottleneck, a sweep gets a few steps of 4 MiB for each delta, and needs about a hundred.

**Fix.** While a sweep is overdue, each byte that is uploaded adds 32 bytes to its next step, up to 256 MiB.

| Two cores, each with a spinning process at | Before | After |
|---|---|---|
| Nice 8 | 2.66 times, in 41 deltas | 2.10, in 34 |
| Nice 12 | Not run | 2.07, in 45 |
| Nice 0 | 2.23, in only 13 | Not run |

Each is one run, before at `-O3` and after at `-O1`. Having a seal finish the sweep was not built: at full size that would outlast a publish's patience.

**Cost.** A publish that meets an overdue sweep can take as much longer as that sweep has left. **Test.** `Footprint.ASweepKeepsUpThoughItGetsOneTurnForEachDelta`.
