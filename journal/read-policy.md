# A read policy of a few rules, judged by simulation

2027-01-07. Code: `src/calls`, `src/engine/lookup_queue.cc`, `tests/read_sim`. The rules are in [the manual](../docs/internals/read-policy.md).

## The problem

The first release's policy had about sixty constants, several fitted to one hypervisor, and rules that repaired other rules:
escort probes, spare hedges, refunds, rests, early hedges and thread slowness. The rebuilt engine dropped those. Nothing had judged
what was left, and 2,500 rankers at 100 lookups/s do not fit on one machine.

So the production classes now run in a simulation. Rows are few and small, and each is charged as the hundred that it stands for. A message costs 3 us
and 0.1 ns a byte on each side, a gathered row 22 ns, and a routed row 15 ns. A lost last packet stalls its stream for 200 ms, and any other for a round trip.
It leaves out back-pressure, TLS, loading, cache fills and wake-up moderation, and all its routers are equally loaded.

## What it found in the rebuilt engine

**Direct calls collapsed under overload.** The share of the capacity on time while 2,500 rankers offered twice as much:

| Deadline | Mixed | Direct | Through routers | The same three with links capped |
|---|---|---|---|---|
| 12 ms | 0% | 1% | 109% | 0%, 1%, 30% |
| 100 ms | 3% | 3% | 119% | 3%, 3%, 138% |
| 1 s | 17% | 26% | 116% | 24%, 31%, 137% |

At 1 s, mixed and direct clients also made 126 to 166 hedges for each 100 calls, and had not recovered 2 s after the surge. Every queue was longer than 250 ms, so every peer looked silent and was left
for free. A peer whose last call took a long time now counts as busy for twice that time. Hedges in such runs are 4 to 12%.

**Two thirds of the laned replicas were idle.** One remainder picked both a client's lane and its replicas, so with three lanes of three replicas all of a lane's clients
shared one replica of each shard. It showed as a capacity of 15,000 on links that should carry 20,500. The table above was measured before this was mended.

## Who sheds

A shard node cannot: each would drop calls of different lookups. A router could count unsent replies, but with thousands of connections a full link's queue is in the kernel's
socket buffers, where it does not see it. Neither was built. The client sees both kinds of queue, as replies that come too late, and sees no reply at all from a dead shard.

The hard case is a slow ranker with a short deadline. At 32 lookups/s, half of them refused, it hears something every 60 ms, and the whole queue may be 12 ms long.
The share of the capacity on time at 12 ms, mixed path, over the settings tried:

| Control | 100 lookups/s each | 32 lookups/s each |
|---|---|---|
| A window over the latency; cut by a fixed share for each slow answer, grown by a step for each quick one | 85 to 95% | 34 to 93%, swinging between an empty queue and collapse |
| The window moved in proportion to the latency's error | 91 to 100% | 65 to 103% |
| As built | 101 to 102% | 101 to 103% |

Wrong guesses on the way:

- **A target of 60% of any deadline.** At 1 s the news of a queue came 600 ms late, and the load swung between 1% and 82% admitted. The target is now at most 60 ms.
- **Routers holding back too.** Two controllers on one queue: the router refused the sparse part of lookups whose dense calls had been made, which left 69 to 88% on time. A higher
  target in the router cured that. But on real sockets, beside a flooding caller, a quiet one then lost 145 and 413 of 1,200 lookups in two runs of six, and at most 3 in the others. We took that for
  the router's refusing at random. Routers now only report overload, and the quiet caller lost 2 and 6 in the two runs since.
- **Watching only the first call that failed.** On the mixed path that is the routed call, and the direct ones are cancelled, so no late reply was ever seen: 0% on time.
- **Letting go after 10 s without a late reply.** The whole fleet let go together and collapsed again. It cost 2 s at a deadline of 100 ms, and 6 s at 1 s. It is now 30 s, which only makes that rarer. Some limit is needed, or lookups that are slow by nature would be held back for ever.
- **Recovering faster.** A ramp of 0.5 s in place of 0.7 s brought back the swings in two runs of four with slow rankers (58% and 62%).

## Each rule taken out

These come from a build with a switch for each rule, made while routers still held back. Misses at 12 ms on the mixed path, the mean of six seeds:

| Without | `gusty` at its capacity | `plain` at 85% of its | `gusty` at half, 0.1% lost |
|---|---|---|---|
| Nothing | 1.7% | 0 | 0.005% |
| Hedging | 2.1% | 0.47% | 3.7% |
| Waiting for half of the siblings | 4.8% | 1.5% | 0.016% |
| Avoiding a peer that was late | 3.4% | 0 | 0.56% |
| Avoiding one whose oldest call is late | 1.9% | 0 | 0.029% |
| The window for batches | 6.3% | 0.76% | 0.014% |
| The 100 ms before holding back | 2.5% | 0 | 0.014% |
| Hedging by two fifths of the time | 1.9% | 0.001% | 0.005% |
| Retrying after a refusal for overload | 1.7% | 0 | 0.005% |
| Saving for a burst of separate calls | 1.8% | 0 | 0.006% |

The share of the capacity on time at twice the load, from 1,250 rankers at 12 ms, one seed:

| Without | Mixed | Direct, capped | Routed, capped | Routed, few shard machines |
|---|---|---|---|---|
| Nothing | 103% | 92% | 78% | 113% |
| Holding back | 0% | 0% | 79% | 15% |
| The budget | 1% | 0% | 47% | 27% |
| Moving the window | 65% | 2% | 83% | 113% |
| Dividing it by the latency | 87% | 92% | 78% | 103% |
| Counting refusals as late | 96% | 92% | 76% | 111% |
| Withholding hedges that would be too late | 103% | 84% | 80% | 110% |
| The limit in flight | 103% | 92% | 96% | 113% |
| Its shrinking | 102% | 92% | 100% | 111% |

Without the ramp at the end, 65 to 78% of the next 1.5 s is on time, against 88 to 93%.

Four rules are doubtful, and stay for these reasons:

- **The limit and its shrinking** cost quiet rankers on a capped link, and save four busy clients: 87% through routers, against 75% with no limit and 62% with a fixed one. Raising its floor
  from 4 to 6 MiB gave those 105%. Routed and capped, slow rankers still get 78 to 82%, **at or just under the target of 80%**.
- **Hedging by two fifths of the time** shows only with a 2 ms round trip and losses: 0.43% missed, against 0.61%. One seed.
- **Retrying after overload** showed nothing, but the simulation has no router that is busier than the others, which is its case.
- **Saving for a burst** showed nothing either. The first release promised it, so its test is back. It adds about one hedge in 100 calls under overload.

Leaving a broken peer for free changed nothing at 12 ms, where the deadline comes first. `hedged_caller_test.cc` holds it to its promise.

## On real sockets

One machine of 32 cores that was busy with other work, 6 x 3 nodes, `kestrel` at a twentieth of its rows, 20 rankers, and the loopback interface capped at 2 Gbit/s, which is about
1,015 lookups/s. The load rose to twice the capacity for 8 s. One run each, with no control run; overload of the processors was not tried on sockets.

| Deadline | Capacity | On time a second: the whole 8 s | Its last 4 s | Recovery |
|---|---|---|---|---|
| 12 ms | 600 passed, and 700 did not | 645 | 653 | 0.5 s |
| 100 ms | 950 passed | 805 | 954 | 0.2 s |
| 1 s | Not sought | 759 | 1,009 | 0.2 s |
| 100 ms through routers, at 1,000 offered | Not sought; rows cross the link twice | 375 | 461 | 0.9 s |

## The failover tests

The promise that a call with no budget leaves a silent peer within 300 ms had been weakened once, and is asserted again, for a peer that answers probes too. Three more had gone with the old rules and are back:
a new client can hedge all of a burst; routers that are all slow get at most 9 hedges in 30 lookups; and a call stays when every peer is far behind. The last now needs slow answers to
calls, where it once took slow answers to probes: the first time that a peer is quiet for 250 ms, nothing tells it from a dead one.
