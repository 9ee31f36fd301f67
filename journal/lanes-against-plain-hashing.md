# Lanes against plain hashing, measured

## Problem

The planner's case for lanes was arithmetic: a fan-out of 59 instead of 180, for 1.9 times the rows. A router merges
requests into one call a shard, so it was possible that merging alone would make lanes pointless.

## What was run

The plan was 180 machines. None could be had: each request for virtual machines, down to twelve, was turned down for
lack of capacity. So both placements ran as 180 x 3 on one 32-core machine, with TLS and 100 quiet rankers.
`docs/scaling.md` has the table and what differed between the two runs.

| At 1,000 requests/s | Plain | 4 lanes |
|---|---|---|
| Fan-out | 180 | 59 |
| On time | 0.05% | 84.6% |
| Router CPU a request | 9.0 ms | 4.5 ms |
| Shard CPU a request | 11.0 ms | 6.6 ms |
| Largest shard over its share | 1.0, by the plan | 1.91 |
| Publish of 20 million rows | 6.2 s | 17.1 s |

## What it showed

Merging did not rescue plain hashing: at 2,000 to 14,000 requests/s nothing was on time. Merging shares the *cost* of a
batch's calls among its requests, but each request still *waits* for all of them, and one thread makes them one after
another. At about 50 us a call, 180 calls are 9 ms of a 12 ms deadline. That is inferred from CPU time, not traced.

So lanes stay the default above a fan-out of 60. They did not pass the gate here either: the best probe had 97.4% on time.

The publish took 2.8 times as long for 1.9 times the rows. The laned one was the cluster's second, on a busier host, so
this does not show that lanes cost more than their bytes. But 17 s on an idle cluster leaves little of a rebuild's 20 s.

## Still open

On real machines the shard nodes would not share ten cores, and a router would not pay for the receiver's half of
loopback TCP, so both placements should do better. Splitting one batch's calls over several threads was not tried.
