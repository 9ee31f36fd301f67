# Lanes against plain hashing, measured

## Problem

The planner's case for lanes was arithmetic: a fan-out of 59 instead of 180, for 1.9 times the rows. A router merges
requests into one call a shard, so it was possible that merging alone would make lanes pointless.

## What was run

Both placements ran as 180 x 3 with TLS and about 100 quiet rankers, four times. `scaling-at-d8e12f5.md` has the latest on one machine
and on many.

| | Plain | 4 lanes |
|---|---|---|
| One machine, one thread for a batch: on time at 1,000 requests/s | 0.05% | 84.6% |
| One machine, a batch's calls shared by up to four threads: the same | 99.8% | 100% |
| There, router and shard CPU a request | 4.3 + 5.6 ms | 1.7 + 2.5 ms |
| There, the highest probe that passed | 3,000, though 2,000 failed | 3,000 |
| 183 shard machines and 12 routers at `4ad8966`, 100 ms deadline: the highest probe that passed | 500 | 1,600 |
| There, a full publish | 3.0 s | 4.0 s |
| There, one replica of every shard | 144 MB | 274 MB |
| 183 shard machines and 21 routers at `ade52a0`, 100 ms deadline: the highest probe that passed | 600, and 1,200 failed | 3,600, the highest tried |
| There, router and shard CPU a request, at 1,200 requests/s | 6.9 + 10.7 ms | 3.0 + 4.7 ms |
| There, a full publish | 4.3 and 6.4 s, each a new cluster's first | 3.4 to 5.3 s |

## What it showed

At first merging did not rescue plain hashing. It shares the *cost* of a batch's calls among its requests, but each request
still *waits* for all of them, and one thread made them one after another. At about 50 us a call, 180 calls were 9 ms of a
12 ms deadline. Sharing the calls among threads, and cheaper TLS, removed that. On one machine lanes now halve the latency,
but short probes do not separate the two placements' top rates.

On separate machines they do. A message is dear there, twelve routers had almost nothing to merge, and a request waits for
the slowest of all the machines that it touches. A third of the fan-out gave three times the rate, and three to six times
once each machine's shards were of one lane. That network is
unusually hard on a router that calls many machines (`what-breaks-first.md`), so expect less of a gain on a real one.

So lanes stay the default above a fan-out of 60. Their price on one machine is the publish, which took 2.4 times as long for
1.9 times the rows; it is the rebuild's 20 s, not the lookups, that fails there at 3,000 requests/s.

## A wrong guess

We expected both placements to do better on separate machines, where shard nodes do not share cores. Both did far worse,
because the network that we had took 12 ms for the bare messages.
