# Dealing seats

2027-01-08

## The problem

Seats were filled one at a time, each with the spare that suited it best. Two real clusters of twelve nodes showed what that costs.

- With zones of 6, 3 and 3 nodes, three shards got `abc` and the last got `aaa`. Losing zone `a` lost that shard.
- With four machines of three nodes, two of them in one zone, the last shard was left two nodes of one machine. A seat stayed vacant beside a free node,
  and nothing could be published.

Both are one mistake: a seat takes what a later seat needs. It was made in three more places: memory tiers were dealt one after another, replicas that
died together were replaced one at a time, and a replica moved only if one spare made its own shard better. So a cluster that was dealt badly stayed so, even
with a spare, if that spare was in the large zone.

## Options

| Option | Result |
|---|---|
| Sort by zone and machine, and deal round the shards like cards | Not built. It suits a first deal in which every node is used, but not seats that are taken already, tiers, or a choice of spares. |
| Keep the greedy deal, then exchange pairs while that helps | Not built. Filling a vacancy can need a chain through several shards, which no pair finds. |
| One minimum-cost flow | Built. It is exact, and one function serves all four places. |

A machine lies in one zone, so the limits nest: source → shard → (shard, zone) → (shard, machine) → node. A machine's edge carries one unit, and each further
unit into a zone costs more than all cheaper ones together. The aims are ranked in one 128-bit cost, since nine replicas need twelve ranks.

"As spread as possible" had to be defined. Counting shards that lie in three zones would favour the old deal, which has more of them (213 against 101 below).
A shard that lies in one zone is lost with it, so those are minimised first.

## Numbers

A first deal of 1,000 nodes at `-O3`: the thread's CPU time, as the least and most of five runs on a busy machine. Unequal zones give the first a
third of the machines on top of its share.

| Nodes on a machine | Zones | Shards | Before | Shards in 1, 2, 3 zones | After | Shards in 1, 2, 3 zones |
|---|---|---|---|---|---|---|
| 1 | 3 equal | 333 | 6 ms | 0, 0, 333 | 24 to 34 ms | 0, 0, 333 |
| 1 | 3 unequal | 333 | 8 ms | 112, 8, 213 | 27 to 33 ms | 0, 232, 101 |
| 2 | 3 unequal | 333 | 7 to 8 ms | 119, 8, 206 | 49 to 71 ms | 0, 246, 87 |
| 3 | 3 unequal | 333 | 7 ms | 123, 30, 180 | 51 to 70 ms | 0, 276, 57 |
| 10 | 5 unequal | 300 | 7 ms | 30, 0, 270 | 37 to 43 ms | 0, 60, 240 |
| 1 | 1,000 | 333 | 6 to 7 ms | 0, 0, 333 | 21 to 24 ms | 0, 0, 333 |

So the exact deal is four to ten times slower, and like the old one it grows with nodes × shards. It runs on the leader's loop, where a second's stall
would matter, so that is the limit at about 4,000 nodes. Pooling equal nodes into one vertex would be the next step.

## A cluster that was dealt badly

The same flow plans the repair, with every replica bidding for its own seat at no cost. That gives the best seating with few moves. The moves form
chains and rings.

- A chain begins with a spare, and is made one move at a time. Its first move may make a shard worse (`abc` to `aac`) to free the node that `aaa` needs.
- A ring needs no spare, but each of its nodes holds two shards for a while. If they lack the memory, a spare takes one seat, which makes it a chain.
- Nothing of the plan is stored. A spare's move costs 2 and a replica's 3, so each step, opening a ring too, lowers the cost of the best plan.
  With equal costs, the plan after an opening could be another ring, opened by the node that had just been freed, for ever.

A real cluster that `58e08e7` had dealt `abc abc abc aaa`, with no spare, was upgraded one process at a time under that release's clients. It became `abc abc aac aab`, and none of 3,379 lookups failed.

For 1,000 nodes seated without regard to zones, a plan took 45 to 75 ms. At first each step planned anew, at 80 to 230 ms a time on a busier
machine. Now the rest of a plan is kept while nothing else changes, and a pass takes 3 to 5 ms. A cluster in which no shard could be better plans nothing.

## What was wrong at first

- The test against brute force failed in 10 of 150 clusters whose replicas died together, mostly with a seat left vacant. Heartbeats are staggered, so nodes that die at one moment
  fall silent up to a second apart, and were still replaced one at a time. Seats that are about to fall due now take part in the deal. And a dead replica that
  no spare suits joins the plan above, so that a chain can free a node for it.
- Sharing a machine is not transitive: containers on different hosts may have one host name. Joining such groups would have made three hosts one
  machine. The flow groups by kernel, and a winner that clashes by name plays again. There the deal is not exact, nor if one machine claims two zones, or replicas must share machines.
- That a deal is not exact looked harmless, but two seatings could each look better than the other. With random faults and late joiners, replicas moved for ever in 10 of 600 clusters whose nodes had been put on random machines.
  A plan is now taken only if counting the faults before and after shows a gain: none of 1,200.
- The plan was skipped unless some shard was crowded, so in one zone no chain freed a node for a dead replica's seat.
- The first brute force tried every seating in turn, and took 90 s. Keeping the best result for each set of used nodes tries as much, on larger clusters, in a few seconds.

Memory still outranks zones: a replica that cannot rebuild stops publishes every day, and a zone is lost rarely. A spare that already parks the shard no longer
outranks one in a better zone, since it only had to move again.
