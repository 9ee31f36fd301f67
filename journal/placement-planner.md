# When the planner spends memory on lanes

## Problem

Hashing 4,000 IDs over 180 shards touches all 180. Lanes cut that, but each laned row is stored, uploaded and synced once
for each lane, and a rebuild has to be visible within seconds. The planner has to decide when they are worth it.

## Model

Fan-out has a closed form. With lanes of `w` shards out of `S`, `a` laned IDs and `b` wide IDs a request, a shard of the
chosen lane is missed with chance `(1 - 1/w)^a (1 - 1/S)^b`, and any other with chance `(1 - 1/S)^b`. For each lane
count the planner adds tables greedily, the most IDs for their share of the budget first.

A unit test compares the formula with requests sent through the real hash. On a real cluster of 180 shards x 1 replica
(`kestrel` at scale 0.1, 4,492 requests) it predicted a fan-out of 59.23, and `sheaf-bench` measured 59.23, with the
busiest shard at 1.06 times the mean and the largest at 1.93 times its even share.

## Options

From `sheaf plan` on the full-size workloads. Memory is the largest shard over its even share.

| Workload | Shards | Lanes | Laned tables | Fan-out | Memory | |
|---|---|---|---|---|---|---|
| `kestrel` | 180 | 2 | 39 | 92.0 | 1.86 | |
| `kestrel` | 180 | 3 | 36 | 70.2 | 1.88 | |
| `kestrel` | 180 | 4 | 35 | 59.2 | 1.90 | chosen |
| `kestrel` | 60 | 1 | 0 | 60.0 | 1.00 | chosen |
| `kestrel` | 60 | 4 | 35 | 27.9 | 1.90 | |
| `flat` | 180 | 1 | 0 | 180.0 | 1.00 | chosen |
| `flat` | 180 | 2 | 39 | 128.4 | 1.98 | |
| `flat` | 180 | 3 | 19 | 180.0 | 1.95 | |
| `flat`, budget 2.1 | 180 | 2 | 40 | 90.0 | 2.00 | chosen with that budget |

## Choices

- **Stop at a fan-out of 60, not at the lowest possible.** On 60 shards, four lanes would nearly double every rebuild's
  bytes.
- **Leave room for uneven hashing.** Two lanes of all of `flat` are exactly twice the even share on average, so about
  half the shards would be over it. The budget must hold for a shard that is four standard deviations too full. This is
  why `flat` cannot have its fan-out of 90 by default: the one table left wide brings 100 IDs, which alone touch 77
  shards.
- **If the target is out of reach, lanes must save a third.** 180 to 128 for twice the memory and upload is not taken.
  The threshold is a judgement, not a measurement.
- **Count both rows and bytes** against the budget, so that a few very wide rows cannot hide in it.

## What went wrong

The first run on 180 shards had a fan-out of 180, although the planner's tests passed. The benchmark had sent half a
second of traffic, the routers had sampled too few requests of it for the controller to trust, and the rebalance planned
with no sample, which means every table wide. `sheaf plan` says when there is no sample.
