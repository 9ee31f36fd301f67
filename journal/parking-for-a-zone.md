# Parking copies for a whole zone

**The problem.** With a zone down, every shard needs a stand-in at once, and the rules had been written for one shard.

- The search for a stand-in indexed all seats and holders anew for each shard. One that found nobody was repeated in every tick.
  A leader without proof also went through every holder, for each node of each shard, to learn whether that node was idle.
- A node's room was judged by the published versions alone. So one roomy node took several shards of the same draft, and then
  could not rebuild its own.

Both causes were found by reading the code. No profile was taken.

**The choice.** `StandIns` surveys the cluster once for all shards of a version, and asks about a node's room only if it would be the
best so far. A fruitless search rests for 2 s, but is made afresh before a publish settles for two copies. The idle nodes are listed
once for each repair note. `ParkingRoom` counts what open drafts bring a node. No other design was tried, and the changes were not measured one by one.

**Figures.** Single runs at 140 x 3 with one spare, on a busy machine. The two rows are different workloads, and do not compare.

| Code | Workload | Leader, healthy | Leader, a third of the nodes down |
|---|---|---|---|
| Before, optimised | `tests/timing/lasting_outage.py --shards 140 --outage-s 100`, which names the zones | 0.076 cores | 0.179 under publishes, 0.072 at rest |
| After, `-O1` | Idle, with no zones named | 0.081 cores | 0.050 |

**Open.** With zones named, the old leader was not swamped at this size. Nothing was measured at 333 x 3. In the first run the 281 surviving
nodes took 0.92 cores at rest, where all 421 had taken 0.48. That was not traced.
