# Plans for quiet rankers

2027-01-07. Code: `src/planner`, `src/model/call_cost.h`, `src/control/admission.cc`.

## The problem

The planner counted the shards that a busy engine's batch of 16 requests calls, and kept every shard within 1.25 times
the mean load. A real ranker merges nothing. On the new default path it calls laned tables itself and sends wide ones
through a router, so what matters is the width of a lane, and how many bytes are left for the router. The old plan for
`kestrel` on 60 shards laned only 24 of its 35 heavily read tables, and `flat` got no lanes.

## The model

A request costs its own calls, one call for each 6 KiB through a router, and a sixteenth of the router's calls. Whether a
group of tables is routed is decided by the function that the engine uses. The figures below are worked out from that
model, for 64 B rows. None is a measurement.

| Workload, shards | Plan | Cost in calls |
|---|---|---|
| `kestrel`, 60 | Plain, all routed | 52 |
| | **3 lanes of 10, 30 wide** | 13 |
| `kestrel`, 180 | **3 lanes of 30, 90 wide** | 37 |
| | 4 lanes of 28, 68 wide | 33 |
| | 4 lanes of 24, with two heavily read tables left on 84 wide | 34 |
| `flat`, 60 | Plain, all routed | 52 |
| | Overlapped: 39 tables in 2 lanes of 30 | 36 |
| | **Split: 38 tables in 2 lanes of 29, 2 wide** | 33 |
| `flat`, 180 | **Plain, all routed** | 60 |
| | 2 lanes of 87, still routed | 54 |

## Choices

- **The cheapest plan is not taken.** At 180 shards a fourth lane saves 3 calls of 37, and adds a copy of the laned tables
  to every rebuild. The model is not that exact. One test, a saving of 15% with 10 calls added for the fixed work, decides
  whether to use lanes, whether to add one, and whether to leave the plan in use.
- **Bytes for IDs count.** With row bytes alone, the model found it cheapest at 180 shards to send all ten 450,000-row
  tables through routers, behind lanes of 7 (32 calls). With each ID's 8 bytes and status byte that is 34, and no better than
  laning them. Routed and direct are close for 64 B rows; for wider ones, direct wins clearly.
- **Noise.** A new plan keeps to 2.0 times the mean, and stays until 2.2. A test disturbs each table's traffic by up to 15%
  for 2 to 200 shards, and no plan with lanes changes. A plain plan that is just short of the 15% can still give way
  on the next sample; any threshold has such an edge.
- **A table added later.** Split plans used to keep half the shards wide, so that any new table fitted. That rules out 2
  lanes of 29. Now a new table goes to the wider of the two groups, and that group must have 45% of the shards.
- **A rebuild keeps the plan.** It used to be planned afresh from whatever was sampled at that hour, and every ranker's
  connections follow the plan. The leader now samples every 5 s, and `status` says when a rebalance would pay.

## Known limits

Lanes are filled greedily, by bytes read for each byte stored. With rows of many widths that leaves the narrowest tables
over, which are too many rows for a few wide shards, so the plan is overlapped rather than split. Its cost is under 37.
