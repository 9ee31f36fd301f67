# Cheaper calls by plan

2027-01-07. Code: `src/planner`, `src/engine/replica_gathering.cc`, `src/model/load_meter.h`. What lost is in `experiments/fewer-calls`.

## The problem

A quiet ranker's `kestrel` lookup makes 10 direct calls of 35 sections each, and a `flat` one 28 calls of 37. We asked what a plan could save, and why a new
cluster was so slow until its first rebalance.

## Method

A quarter of the rows, 60 x 3, plain text, 24 cores of an AMD EPYC virtual machine, probes of 2 s with the pauses, 80 to 180 rankers. **One run each**, and the same build
moved by 10% between sittings, so only rows of one sitting compare. CPU is in us a lookup, at 12,000 a second.

## Each change by itself

| Sitting | Change | Before | After | Kept |
|---|---|---|---|---|
| 1 | Stretches: each table on one or two shards of a lane, about 4 sections a call | 997 | 996 | No |
| 1 | The same on `flat` | 1,779; 88% on time | 1,713; 99.3% | No |
| 1 | 9 lanes of 3, with the ten larger tables routed, and 4 router cores | 996 | 872; 78% on time | No |
| 2 | 4 lanes of 9 and 24 wide shards | 1,105 | 1,094 | No |
| 2 | All readers call the same replica | 1,105 | 950 | Yes, with a guard |
| 2 | A busy direct client at 25,000 and 40,000 a second: 5 lanes of 6, in place of 3 of 10 | 332; 310 | 302; 297 | No |

**Sections are nearly free.** We had expected a seventh of the CPU from stretches. They gave nothing on `kestrel` and 4 to 6% on `flat`, need a new field in every manifest, and
let one table's growth or surge fall on one shard. A call costs about 58 us, by the difference between `flat` and `kestrel`, whatever it holds.

**Narrower lanes break even.** Routing one more table of 450,000 rows saves 0.7 of a call, and its 10 KB cost about as much. The plan also explains at most 9% of a busy client's CPU.

**Gathering on one replica is the one real gain**: the shard nodes' part fell from 485 to 338 us, since a node then answers several calls each time that it wakes. Unguarded, it would leave two
thirds of a dedicated fleet idle. So a node says when it is crowded, and clients then spread over that shard's replicas.

| Crowded means | Shard nodes' CPU, spread and gathered, at 12,000 and 21,000 a second |
|---|---|
| Awake for a quarter of 20 ms, or a mean wait of 3 ms | 508 and 488; 412 and 425. Probably it said so too often, since being preempted counted. |
| Running for a third of 100 ms, or a mean wait of 4 ms | 447 and 287; 390 and 275. The second build also had other changes. |

Both builds passed 24,000 a second in that last sitting, the highest rate tried.

**The second guard was wrong too**, as the whole tables showed. It spread clients when calls waited, and when they were holding back. Where nodes share processors, those are the moments at which a
dearer call can least be afforded, so an overload kept itself going: a full run on Zen 3 at 13,000 a second was 80% on time, and late in every 100 ms. Now a node is crowded only if its own thread works for over
half of the time, and holding back spreads clients only if no call has queued in a node, which leaves a full link. Shard nodes' CPU on Zen 3 at 13,000 a second, with 12 server cores, in probes on different machines:

| Spread | The second guard | Today's | No guard (10 or 11 server cores) |
|---|---|---|---|
| 742, 777 (11 cores) | 771 | 651, 652 | 589 to 660 |

Gathering has a price in the benchmark: 30 busy nodes do not divide evenly among the pinned cores, and the fullest core sets the rate.

With gathering on the `direct` path too, `read_targets` failed on `gusty` with lost packets. One ranker had all three replicas of a shard stalled for 200 ms: one was cut off, and
by our reading two streams had lost their last packet. That is chance. Over 100 seeds, the case missed its p99.9 in 7 without gathering and 4 with; on the default path, in 6 and 9.
We left the test as it is, and the `direct` path without gathering. The simulation charges nothing for a wake, so it shows only the cost: 12% less capacity for `gusty`, direct, on two machines.

## The first plan

With no sample the plan was plain, and `kestrel` passed 542 to 1,000 requests/s on the benchmark's two router cores. The planner now guesses that all tables are read alike, and makes lanes if
that halves the cost. For `kestrel` that is the plan that its traffic gives, and a probe with no rebalance passed 18,000 (with gathering in that build; the probe before it, at 12,000, had 98.6%).
`flat`, where lanes would double the memory to save a third, and small clusters stay plain. A wrong guess costs memory, within the usual limit, and can leave half of the shards with all the traffic until a rebalance.

## `flat` through routers

Its calls carry 9 KB each, so a client that took a call for 12 KiB would route them. One sitting, with gathering, and 100 rankers:

| A call is worth | Cores: clients, routers, servers | Probes | CPU at 12,000 or 14,000 a second |
|---|---|---|---|
| **6 KiB** | 10, 2, 12 | Passed 16,000, the highest tried | 1,329 |
| 12 KiB | 6, 10, 8 | Passed 17,000, failed 20,000 | 774 |
| 12 KiB | 10, 2, 12 | Failed one of two at 9,000, while clients left for detours; passed 12,000 | 1,335 |

Routing saves 40% of the CPU but gains little rate, and only with five times the routers. It would also route `kestrel` at 180 shards. So 6 stays, and whoever has the routers can set `path = routers`.

## Left open

- **Rankers draw their lanes at random**, so with 100 to 180 of them the busiest shard served 2.0 to 2.5 times the mean, where the plan expects 2.0.
- A cluster with no router gives the planner no traffic, so its plan is the guess.
