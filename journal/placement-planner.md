# When the planner spends memory on lanes

Its objective was later replaced: see [plans-for-quiet-rankers.md](plans-for-quiet-rankers.md).

## Problem

Hashing 4,000 IDs over 180 shards touches all 180. Lanes cut that, but each laned row is stored, uploaded and synced once
for each lane, and a rebuild has to be visible within seconds. The planner has to decide when they are worth it.

Calls are a second cost. An engine merges about 17 requests into a batch and calls each shard that any of them needs, at
45 to 70 us of CPU a call, which is a third to a half of a request's cost. While wide tables are hashed over all shards,
lanes spare a batch almost no call: with 4 lanes on 60 shards a request touches 28, and a batch all 60. At 36,000
requests/s that plan made 4.3 calls and used 513 us a request, against 3.5 and 428 us with no lanes.

## Model

Fan-out has a closed form. With lanes of `w` shards out of `S`, `a` laned IDs and `b` wide IDs a request, a shard of the
chosen lane is missed with chance `(1 - 1/w)^a (1 - 1/S)^b`, and any other with chance `(1 - 1/S)^b`. For each lane
count the planner adds tables greedily, the most IDs for their share of the budget first. In a *split* plan the wide
tables have `W` shards of their own, so the two terms are apart. A batch is a request with 16 times the IDs.

A unit test compares the formula with requests sent through the real hash. On a real cluster of 180 shards x 1 replica
(`kestrel` at scale 0.1, 4,492 requests) it predicted a fan-out of 59.23, and `sheaf-bench` measured 59.23, with the
busiest shard at 1.06 times the mean and the largest at 1.93 times its even share.

## Options

Plans with wide tables on all shards, from `sheaf plan` on the full-size workloads. Memory is the largest shard over its even share.

| Workload | Shards | Lanes | Laned tables | Fan-out | Memory | |
|---|---|---|---|---|---|---|
| `kestrel` | 180 | 2 | 39 | 92.0 | 1.86 | |
| `kestrel` | 180 | 3 | 36 | 70.2 | 1.88 | |
| `kestrel` | 180 | 4 | 35 | 59.2 | 1.90 | chosen |
| `kestrel` | 60 | 1 | 0 | 60.0 | 1.00 | |
| `kestrel` | 60 | 4 | 35 | 27.9 | 1.90 | |
| `flat` | 180 | 1 | 0 | 180.0 | 1.00 | chosen |
| `flat` | 180 | 2 | 39 | 128.4 | 1.98 | |
| `flat` | 180 | 3 | 19 | 180.0 | 1.95 | |
| `flat`, budget 2.1 | 180 | 2 | 40 | 90.0 | 2.00 | chosen with that budget |

Split plans for `kestrel` on 60 shards. A request's fan-out equals a batch's calls.

| Wide shards | Lanes | Calls a batch | Rows stored | Memory | |
|---|---|---|---|---|---|
| 30 | 3 of 10 | 40 | 1.14 | 1.86 | |
| 32 | 4 of 7 | 39 | 1.20 | 1.75 | |
| 30 | 5 of 6 | 36 | 1.28 | 1.86 | chosen |
| 30 | 6 of 5 | 35 | 1.35 | 1.86 | |
| 30 | 10 of 3 | 33 | 1.63 | 1.86 | |

On a real cluster of 60 x 3 (scale 0.1, direct, 3 s at 5,000 requests/s, one run) the chosen plan had a fan-out of 36.0,
the busiest shard at 1.13 times the mean and the largest at 1.88 times its even share. On 180 shards the wide shards alone
would be a fan-out of 90, so the four lanes stay.

## Choices

- **Stop at a fan-out of 60, not at the lowest possible.** On 60 shards, four lanes over all of them would nearly
  double every rebuild's bytes.
- **Give wide tables at least half the shards.** On paper, 28 wide shards and 4 lanes of 8 make the same 36 calls for
  1.22 times the rows. But those shards start at 1.98 times their share, and any table added later lands on them. With
  half, no wide table can take them past 2, so a publish needs no rule of its own and never forces a new plan.
- **Leave the wide shards 30% of their load to spare.** A hot cache answers about that share of the lookups, mostly of
  the laned tables. Laning only 18 tables would store less and still meet 1.25 on paper, but with a warm cache the wide
  shards would be near 1.4, by our estimate. Laning more than it takes spares no call, so one of `kestrel`'s small tables stays wide.
- **A split plan must spare 30% of the calls, and store at most 1.4 times the rows.** Every copy lengthens a rebuild. Both
  limits are judgements, as is taking the smaller of two plans within 5% of each other.
- **Make an older release refuse a split plan.** A field that is merely appended would be skipped, and an old client would
  ask the wrong shards and be told "missing". Raising the catalog's format would not reach clients, which see only the view.
- **Leave room for uneven hashing.** Two lanes of all of `flat` are exactly twice the even share on average, so about
  half the shards would be over it. The budget must hold for a shard that is four standard deviations too full. This is
  why `flat` cannot have its fan-out of 90 by default: the one table left wide brings 100 IDs, which alone touch 77
  shards.
- **If the target is out of reach, lanes must save a third.** 180 to 128 for twice the memory and upload is not taken.
  The threshold is a judgement, not a measurement.
- **Count both rows and bytes** against the budget, so that a few very wide rows cannot hide in it.

## What a split plan gains

We had assumed that lanes would help a busy reader on 60 shards a little. They hurt: with 4 overlapped lanes a request's
fan-out was 28, but a batch of 17 has 340 IDs of the wide tables, and still called nearly every shard. At 36,000 requests/s that cost 513 us a
request against 428 without lanes. What counts is the shards that a *batch* calls. `kestrel`, direct, 24 cores of an AMD EPYC
(Zen 5), two alternating series of probes:

| | Calls a request | CPU a request at 46,000/s | On time at 52,000/s |
|---|---|---|---|
| Plain hashing | 3.4 to 3.5 | 397, 411 us | 94.7%, 94.7% |
| **30 wide shards, and 5 lanes of 6** | 1.7 | 339, 340 us | 98.8%, 99.8% |

## Which traffic a publish believes

A publish used to plan for the routers' latest sample, so 20 test lookups after a restart, or a night of one batch job, could
take the lanes away for a day. Never following the routers would leave a first, poor sample in place for ever. Averaging the
old with the new lets one scan of a huge table outweigh the rest. So a publish follows a sample that is large and resembles the
last, and an abrupt change waits for a rebalance. Its thresholds, 1,000 requests and half the IDs, are judgements.

## What went wrong

The first run on 180 shards had a fan-out of 180, although the planner's tests passed. The benchmark had sent half a
second of traffic, the routers had sampled too few requests of it for the controller to trust, and the rebalance planned
with no sample, which means every table wide. `sheaf plan` says when there is no sample.
