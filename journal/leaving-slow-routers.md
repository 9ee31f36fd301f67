# Leaving slow routers

2027-01-07. Code: `src/engine/detour.cc`. The rule is in [the manual](../docs/internals/read-policy.md#paths).

## The problem

A client chose its path by CPU alone. On a plain plan its 60 calls are too small to pay, so everything went through routers, whatever became of them.
With routers sized for a split plan's trickle, `kestrel` passed 542 to 1,000 requests/s before its first rebalance. Across machines the routers were idle, but the
second hop left 8 to 16% on time, where direct calls had 90%.

## Options

Only the last was built.

| Rule | Why not |
|---|---|
| Leave a router that says it is overloaded | It says so when its shard nodes are, too. It says nothing when the hop is what is slow. |
| Take whichever path is faster | Direct calls always are, for the one who switches, and cost the shard nodes several times as much. Under overload the fleet would end on the path with less capacity. |
| Send a share of each client's lookups directly | Every client would then hold a connection to every node. |
| **Whole clients leave, at random times, unless nodes report queues** | Each reply says how long the call waited in its node. That is what tells a slow router from slow shards. |

## In the simulation

A plain plan, 12 ms, and the share on time in the last quarter of 6 or 8 s. One seed, with the first constants (see below).

| Routers; shard machines | Rankers; lookups/s | Through routers | Direct | Default |
|---|---|---|---|---|
| 1; 8 | 150; 15,000 | 44% | 100% | 99.4% |
| 3, with 6 ms added to what they send; 8 | 30; 3,000 | 0% | 100% | 100% |
| 2; 4: both are overloaded | 100; 30,000 | 42% | 45% | 63% |
| 12; 1: the shard nodes are | 100; 14,000 | 23% | 24% | 23% |
| 1; 32 | 2,500; 40,000 | 16% | 100% | 45% |

The last row was a fault. A lookup counted for at most 20 ms, and a slow ranker that also held back nine lookups in ten took many seconds to leave. Time between
two slow lookups now counts in full, up to a second. `read_targets` requires 99% of 2,000 such rankers' lookups.

## A wrong guess

The first rule treated a split plan's sparse call alike. On one machine near its limit, lookups are slow because the rankers' own cores are full. They left for 30 more
direct calls, and `kestrel` failed a probe at 18,000 requests/s that it had passed; the detours outlasted the overload by 13 s. Sparse tables now leave only while most
lookups fail, and a first detour lasts 15 to 30 s, not 30 to 60. With 5 to 10 s, 2,000 rankers came back too fast, and 98.6% were on time.

With overloaded nodes and 12 routers, detours that were no better at first left the default at 77% of the better path. A queue now ends one twice as fast, and
the next waits four times as long, not twice; `read_targets` requires 85%.

## Limits

- The first second or so of slow routers is lost, and holding back, once begun, ends a second or two later.
- A router does not pass on its nodes' queues. So on a plain plan with overloaded nodes each client makes a short detour, and connects to every node, to find that out.
- Routers that miss a few percent, but are slow for under a tenth, are not left.
