# A burst of deltas stranded its slots behind a rebuild

**Found by** CI: `test_the_planned_memory_takes_rebuilds_with_deltas_between` gave `no_space` in one run of four, and passed 16 of 16 alone. That run's message was not kept, so this is the cause that fits, and not one seen there.

**Wrong guess.** We thought that, with [the short grace](../a-short-grace.md), a publish came before older versions had retired, and only had to wait. But the leader already waited for those.

**Cause.** Quick deltas keep more versions in their grace, so a table's arena grows by 5% for each. When they retire, their slots are free, but only for that table. Upkeep gives them back only once a quarter are free.
A rebuild then takes a new arena, and the old version stays as the way back. The next delta needs room in the new arena, and the room is in the old one. Nothing was about to retire, so **every delta was refused** until the next rebuild.

It needs a burst of just the right length, and the test's depends on the machine's speed. Holding the versions with `keep-versions` made it repeatable. The limit was 9.24 MB:

| Versions' worth of deltas in the burst | The old arena, MB | The rebuild | The next delta |
|---|---|---|---|
| 3 | 4.8 to 4.9 | Takes a new arena: 9.1 MB in all | **Refused**, 64 KB short |
| 4 | 5.0 to 5.2 | The same on one shard | **Refused** |
| 5 or 6 | 5.3 to 5.6 | Does not fit beside it, and so reuses its slots | Fits |

**Fix.** Before a node refuses a draft, it moves the rows of a table's small blocks into the free slots of its other blocks, and frees the small ones (`SqueezeOneTable`). That needs no new slots, only a second index for a moment.
The first try failed its own test, since the draft's reservation had taken the room for that index. The draft now lends it. If a lookup still holds the old pages, the node tries again for half a second.

**A second cause, found by reading.** A node could refuse just before a version retired. When the refusal arrived, the leader saw nothing left to wait for, and aborted the draft.
It now has the nodes try once more if a version went in the last second. Doing so after every refusal made three tests of prompt refusals fail, and rightly.

**Tests.** `test_it_does_so_though_a_burst_of_deltas_has_left_free_slots`, `Footprint.TheSlotsThatABurstOfDeltasLeftServeADeltaAfterARebuild` and `WayBack.ADraftWaitsForTheRoomOfAVersionThatHasJustRetired`.
