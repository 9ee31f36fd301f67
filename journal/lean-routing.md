# Which path is cheapest for `kestrel`, and a ranker's own work

2027-01-07. Code: `src/batch`. The losers are in `experiments/lean-routing`.

## The problem

On the mixed path a lookup cost 1,080 us on a Zen 5 virtual machine where Valkey passes about 6,900 requests/s. Four times that rate leaves about 740 us.
All figures are from probes of 1.5 to 3 s with the pauses, 60 x 3, plain text, 24 cores, in us a lookup: rankers + routers + shard nodes. Other programs used
the machine's remaining cores, and the same work moved by 5%.

The direct-call prototype, which has no router, versions or library, set the floor on that machine, with 11 calls at 16,000/s:

| TCP, with timers | The same, all on one replica | UDP, with timers | TCP and io_uring |
|---|---|---|---|
| 680 | 534 | 662 | 948 |

So at 11 calls **a transport of our own would gain nothing**, and [gathering on one replica](cheaper-calls-by-plan.md) much. Our own call cost about 55 us at both ends together, and a
second hop about 0.6 us a KiB.

## Routing everything: cheaper, and no faster

By those prices a call is worth 90 KiB, and `kestrel`'s carry 23. With `--routed` a lookup did cost less, 740 against 1,030 at 20,000/s. We took that for the way to the target, and spent
half an hour on it. That was wrong.

| | Zen 5 | Zen 3 |
|---|---|---|
| Mixed | 1,080 at 16,000/s, 99.6% on time | 1,440 at 13,000/s, 99.97% |
| Routed, the best of two or three splits of the cores | 740 at 23,000/s, 98.0 to 99.5% | 1,110 to 1,280 at 13,000/s, 73 to 89% |

Timestamps at each step showed why. A routed lookup passes three queues whose jobs each take about a millisecond: planning a batch of 15 and sending its 40 calls, the slowest of 10 large
gathers, and writing 15 answers. It waited 1.0 ms to be read, 1.2 for its batch, 0.9 for the sends, 1.8 for the replies and 0.8 for its turn to be written. Such a path
misses 12 ms once its cores are about 60% busy. The mixed path's jobs take 30 us, and it passes at 85%. Once rankers gathered on one replica it was as cheap, too.

| Tried on the routed path, each by itself, Zen 5, 23,000/s | CPU | On time | Kept |
|---|---|---|---|
| One call, routers not resting | 738 | 99.5% | |
| Sparse calls apart, in their own batches; two runs on 8 router cores | 705, 744; 811 not resting | 98.0%, 99.2%; 93.4% | No |
| That, with a sparse window of 3 ms | 762 | 97.3% | No |
| Batches of 2.5 MiB; of 7 MiB (at 26,000/s, where 4 MiB gave 749 and 87%) | 786; 714 | 64%; 89% | No |

Sparse batches apart took the dense batch's sends from 0.9 ms to 0.3, but the ranker's second call cost what the router saved. One early sitting was void: routers
start three threads for four cores, and we read their saturation as the path's.

## What was kept

**A routed table's IDs go to the router as they are.** The ranker hashed each ID, probed its cache and copied each row by itself, about 60 us, to spare the router 12% of the rows.
It now asks its cache only if the hits would save 16 bytes of rows for each ID, and otherwise copies whole features. Its own code went from 151 us to 88, with the next
change. This is the path of `storm`, of rankers that cannot reach the shards, and of the sparse tables.

**Table names are resolved once for a thread,** not once for a batch: 6 us.

**One ref for each ID.** A ranker works for 0.4 ms in every 10, so whatever it touches comes from memory, at about 0.1 us a KiB. It kept 400 cells for its tables and shards, a list of IDs
that it then copied into calls, and a list of addresses. A ref now holds the call, the position and the offset, and comes from a cursor for each shard. On the mixed path on Zen 3, at
14,000/s, the ranker went from 625 to 661 us (four probes) to 578 to 608, in turns.

## Not kept, on the mixed path

**Longer rests for dense nodes.** The router's reply takes 4 ms and a node's 1, so direct calls could offer the difference as patience, for nothing. Shard nodes' CPU:

| | Zen 3, 13,000/s | Zen 5, 18,000/s |
|---|---|---|
| Spread over replicas: as is; with it; with twice that | 742, 777; 750, 709; 642, 687 | 441; 448; 399 |
| Gathered: as is; with it | 593, 589; 552, 556 | 315; 343 |

It gained 6% of the nodes' time on one machine and lost it on the other. And an impatient caller would have waited 3 ms behind the patient ones.

**Not built, by estimate.** Sending from the caller's own thread would save one of three wake-ups, about 22 us, and make an asynchronous call block for 0.2 ms. Keeping shard connections out of epoll
would save 15 to 29 us. Reading a routed reply straight into the caller's memory would save 29 us, and let a losing hedge touch it.
