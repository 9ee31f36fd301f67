# A new model every day

Code: `src/control/plan_choice.cc`, `PlanFromShapes`, `HotListKeeper::TakeAfter`, `bench/rollout.cc`.

## The problem

Each day's rebuild is a new model. It was planned with no traffic, from Python often with no sizes, and its caches began empty.
The guess took a request for 256 KiB and wanted half of the cost saved, which no plan did from 75 or 90 shards up.

## The guess

Cost in calls under `kestrel`'s true traffic. These are the planner's estimates, not measurements.

| Shards, row | Plan from traffic | Old guess | Old guess, with no threshold | New guess |
|---|---|---|---|---|
| 90, 64 B | 19 | 54 | 18 | 18 |
| 180, 64 B | 37 | 60 | 32 | 35 |
| 120, 256 B | 26 | 120 | 44 | 25 |
| 180, 256 B | 37 | 185 | 70 | 36 |
| 333, 256 B | 67 | 194 | 92 | 68 |

Lowering the threshold was not enough: it gave 8 lanes of 11 at 180 shards, and left heavily read tables to the routers. Lanes that are too wide cost
only a few calls, so the guess now plans for requests large enough to call every shard, and keeps that plan if it saves the usual 15% for 4,096 IDs.
The price: `flat` now gets two lanes at 16 to 75 shards, and nearly twice the memory. So a guess is dropped if the nodes could not rebuild it.

## What is inherited

The plan, the lane count, the traffic, and sizes that a draft does not declare, if the predecessor has half of the draft's tables. Traffic of 1,000 requests may improve the plan.

Routers copy the predecessor's steady lists each second until the new model is first sampled. Its samples then add to the inherited counts, since a list that was only copied would be replaced by the first ranking.

`sheaf-bench run --rollout` publishes the rebuild as a new model, moves the rankers over 8 s, and drops the old one.
