# Hedge storms, and few large nodes

2027-01-08. Code: `src/calls/peer_queue.h`, `src/calls/hedged_caller.cc`, `src/shard/large_calls.h`. The variants are in `experiments/hedge-storms`.

## The problem

Four shards cost two fifths less than 60, but failed both full runs, worst just after a replica was killed. Gathering on one replica was the suspect.
The simulation got threads, dozing, a cost for each wake, stalled processors and a death at peak. **All figures are simulated, unless they say otherwise.**

**Gathering was not the cause.** With two survivors 99% busy, 4.9% of lookups missed with it, and 3.4% without. A trace showed the two keeping up, at 500 calls each
in 20 ms, until one queue reached 3 ms by chance. Within 40 ms each had 1,000 or more: every client hedged, and every client left the late replica for the other. That lasted
300 ms, until the budgets were empty. A budget of 3% does not prevent it, since all clients spend their savings at once.

## Each rule

Lookups missed at 12 ms, in %, the mean of four seeds, on 4 x 3 nodes. A collapse comes in some seeds and not in others, so only large differences count.

| | A death, survivors 95% busy | A death, 12 nodes on 10 cores | All the trouble, and stalled cores |
|---|---|---|---|
| Crowded at a third of a core, and small calls first | 3.5 | 3.6 | 3.2 |
| And a lost hedge doubles the next delay | 2.7 | 2.5 | 2.6 |
| Or else: queues at the two peers put the hedge off | 0 | 0 | 1.7 |
| A busy peer stays trusted, and is left by chance; only its own queue puts the hedge off | 0 | 0 | 3.0 |
| The same, with only the other's queue | 0 | 0 | 1.4 |
| **The same, with both** | 0 | 0 | 0.9 |

Leaving by chance cut the p99 on shared cores from 6.7 ms to 2.5. It balances a node's threads too, since a connection has one thread, and a reply tells of that one.
Trusting a busy peer *without* it was the worst of all, with 10 to 17% missed.

By themselves, in other sittings:

| Change | Gain |
|---|---|
| Crowded at a third of a core, not a half | With four threads a node, p99 from 4.3 ms to 2.6. One seed. |
| Small calls first | With one lookup in twenty 20 times as large, misses from 2.7% to 0.8, and p50 from 1.44 ms to 1.01. |
| Hedges come later as the budget drains | At 60 x 3, misses from 0.37% to 0.22, and 0.10 to 0.05. On four shards, from 1.6 to 2.2. |
| A budget of their own for routers | **None here:** 0.29% to 0.32, and 0.18 to 0.22. It stays because a prototype on real sockets cut misses from 6.4% to 2.4. |
| A hedge carries only the time that is left | In bursts beyond the capacity, 3.2% to 2.6, and 12.2 to 10.8. That variant also skipped hopeless retries, which was not kept. |
| A hedge may go to a router once all replicas have stalled | With 0.1% of packets lost, the p99.9 was missed in 0 seeds of 40, not 6; on `gusty` in 2, not 1. |

## What failed

- **Leaving any queued replica by chance,** crowded or not, undid the gathering at 60 x 3: 4% more CPU in the nodes, and no fewer misses.
- **Moving clients through the gathering rule** helped, but collapses remained, and it served only quiet clients on the default path.
- **Spreading five times faster** cost 3% more CPU, and missed more.
- **Counting a router's own delays as its queue** gained nothing.
- **Dropping calls 0.75 or 1.5 ms before their deadline** gained nothing that the seeds agreed on.
- **Not hedging while most of a batch is late** won on four shards (2.5% to 0.4), but only waiting longer lost at 60 (0.5 to 1.0). It would also leave a lookup with no remedy when one machine has most of its calls.

## Together

`a42d4ad`'s policy and `5442bfd`'s, on three fresh seeds. The last two changes above came later.

| | Missed, % | Worst 0.1 s on time, % | Hedges, % | Nodes' CPU, us |
|---|---|---|---|---|
| 4 x 3, a death at 50,000/s | 2.9; 0 | 82; 100 | 1.6; 0.7 | 155; 156 |
| With four threads each on the same 12 cores, at 60,000/s | 0.01; 0 | 99.9; 100 | 1.0; 0.05 | 166; 169 |
| 1 x 3 with four threads, at 55,000/s | 0.27; 0 | 95; 99.9 | 3.3; 1.6 | 137; 136 |
| 4 x 3, all the trouble, at 42,000/s | 6.5; 0.7 | 48; 87 | 3.1; 1.5 | 155; 157 |
| 4 x 3, `gusty`, at 17,000/s | 9.0; 4.3 | 26; 61 | 6.2; 4.6 | 117; 123 |
| 60 x 3 on 12 cores, at 30,000/s | 3.0; 0 | 60; 100 | 2.0; 0.4 | 289; 289 |
| 60 x 3 on 4 cores, `gusty`, at 4,000/s | 0.8; 0.4 | 77; 90 | 3.1; 1.9 | 440; 434 |
| The same at 8,000/s, whose bursts exceed the capacity | **11.1; 11.8** | 40; 42 | 3.8; 3.7 | 346; 339 |

The first is `sheaf-read-sim --shards 4 --shard-machines 12 --wake-us 20 --rankers 300 --routers 2 --trouble death --capacity 50000 --load 1 --length-ms 2000 --seed 21`.

No policy gives back a dead replica's cores, so nodes may be at most about 60% busy. `sheaf plan` sizes them so.

## The last 1%

On real sockets, on Zen 3, `a97f027` at 4 x 3 still **failed** a full run at 16,000 requests/s, with 98.97% on time and the cores 58% busy. We suspected the hedge budget.
In the simulation, with nodes 55% busy and each core taken away for up to 5 ms twenty times a second, three seeds:

| | Missed, % | Nodes' CPU, us |
|---|---|---|
| Only the pauses; one seed | 0.02 | 154 |
| All the trouble | 0.59 | 153 |
| And a hedge that saved its call is refunded | 1.08 | 153 |
| Or queues put a hedge off for at most three fifths of the time | 0.63 | 153 |
| Or each node has two threads, on the same 12 cores | 0.03 | 162 |
| Or four | 0 | 174 |

So it is not the budget. By our reading it is a pause of one of two survivors, which asks 170% of the last one's core. Threads let it use its neighbours' idle time. That was not timed on sockets.
With one shard the budget does run out, since pauses alone take two thirds of it: refunds cut the misses from 0.24% to 0.11.

## On real sockets

2027-01-09, after [the gather's change](a-measured-pace.md). Zen 3, one full run each, on data used for tuning. The first two stopped once they had failed.

| Layout | Requests/s | On time; in the worst cut-over, % | Nodes' CPU, us |
|---|---|---|---|
| 4 x 3, a core for each node | 16,000 | 99.34; 98.04 | 392 |
| 4 x 3, two threads each, on 14 shared cores | 16,000 | 99.53; 98.59 | 545 |
| **2 x 3, four threads each, on the same** (void: 0.4 cores withheld) | 16,000 | 99.93; 99.77 | 551 |
| 1 x 3, eight threads each, on the same | 17,000 | 98.98; 99.76 | 421 |

The simulation was wrong about the price: it put a second thread at 6% more CPU, and with the loss of pinning it is 39%. Nor were two enough.
We took 2 x 3 for the published figures, where it passed three of three. Before the gather's change, runs of 30 s with all the trouble failed at 18,000 with 82 to 93% on time, the worst being
2 x 3 and 1 x 3 with cores of their own, and at 24,000 with 77 to 86%. Four full runs at 15,000 to 19,000 were void. Shared cores flatter a death, since its cores stay in use.

## Left open

- A pause of one of two survivors overloads the other, whatever the clients do. Clients that could move between lanes would share a death among more nodes.
- A client with a zone prefers its own zone's replica until a queue forms there.
