# Flights and whole lanes on separate machines

2027-01-10. Code: `bench/machines`.

## The questions

These were written before any machine was started. [Flights](flights.md) and [whole lanes](whole-lanes.md) have run only on one machine, where no packet crosses a link,
no host stalls one party alone, and 32 cores carry a twentieth of the rate. The prototype is that of [the first table](where-the-time-goes.md).

| Question | Aim | The smallest cluster that answers it |
|---|---|---|
| What does a request cost in a whole lane, beside the prototype: packets, CPU, time? | Its 11 to 14 packets, and its rate | One lane of 5 x 3 and 18 rankers' machines: a fifteenth of the full size, 37 machines |
| Does that lane keep the gate through a delta, a lost machine, a lost zone and twice its peak? | 99%; 90% of the peak | The same |
| Do datagrams gain where packets are dear or lost? | A quarter, or they go | The same |
| Do 15 lanes of 5 x 3 form, load and take a delta under 2,400 rankers, and what does their upkeep cost? | | The same machines, with 15 nodes on each |
| Do 15 lanes carry 15 times as much? Rankers choose lanes by chance, so lanes are uneven and a machine has many peers. | 99% within 100 ms at 125,000 requests/s, and 95% at 250,000 | 500 machines of 4 cores |
| What does 180 x 3 now carry under the memory rule? | 37,800 requests/s with 99% within 100 ms | 256 machines, as in the first table |

No machine is screened out.

## Method

The machines are virtual, with four AMD EPYC cores, on shared hosts. Their traffic goes through a tunnel in user space, with an MTU of 60,000, which takes a quarter of their CPU. Speeds vary from minute to minute, and by up to twice between machines.
The workload is `kestrel` from a seed: 20 million rows of 64 B, 4,000 IDs a request, and TLS. Every answer was checked. A node has a machine and four threads, and a ranker's machine has nine rankers in one zone.
Four times a second a node pauses for 50 ms. A lost machine dies silently: its servers are killed behind a packet filter, so no connection is reset.

`experiments/fleet` has the timetable, and `bench/results/2027-01-10-machines-*.txt` every figure.

## One lane

15 nodes and 162 rankers on 37 machines, at `13e7dd59`. The pauses fall on 15 nodes here and not 225, so they weigh 15 times as much. These are probes of 5 or 6 s, with a deadline of 100 ms.

| Requests/s | As 15 lanes | % within 100 ms | The prototype, one thread a server | The same, with four; two later turns |
|---|---|---|---|---|
| 1,700 | 25,500 | 99.97 | 100 | |
| 8,300 | 124,500 | 99.4 | 99.3 | |
| 12,500 | 187,500 | 99.4 | 92.1 | |
| 16,700 | 250,500 | 97.2 | 76.3 | 97.0, 97.5 |
| 20,000 | 300,000 | 93.6 | 63.4 | 96.4, 87.6 |
| 33,400 | 501,000 | 57.9, which is 19,400 a second | 42.6 | |

I first took Sheaf to have beaten the prototype. It only had more threads, so the prototype has four from here on.
At 8,300/s, 30 s with a delta and a lost machine missed no lookup. With a zone lost for 12 s of 25 at 9,000/s, 99.87% were on time, and 98.9% in the worst second.

| For a request, at 8,300/s | Sheaf: ranker; nodes | The prototype |
|---|---|---|
| Packets received | 5.7; 6.9 | 6.0; 7.5 |
| System calls, on one machine of each | 18; 15 | 16; 12 |
| The program's own CPU, ms | 0.65; 0.85 | 0.58; 0.77 |
| The whole machine's | 2.0; 2.1 | 2.0; 2.0 |
| Connections of a ranker | 15, and 1 to 3 for its view | 15 |

So there was nothing to take off a healthy request. Two thirds of a machine's work is the tunnel's and the kernel's beneath it. No function of Sheaf's has over 1% of a ranker's machine, and only the gather has more on a node's.

**Upkeep is small.** 2,412 nearly idle rankers, on 15 lanes folded onto these machines, cost three routers 0.8 cores and 13,000 packets a second, for views and reports. That is under half a percent of the packets at 250,000 requests/s.

### Stragglers

At 12 ms Sheaf lost three times as many lookups as the prototype at the same moments: 5.0% against 1.5%. Three quarters of the misses waited for one straggler, and **only 23% had been hedged**.
Two nodes, whose hosts withheld 27 and 35% of their time, were the last in 60% of the misses, and still had nearly their full share of calls.

- A ranker sleeps until one chosen reply comes. If that is the straggler's, it never learns that the others have answered, and waits twice the delay. With calls of 3 ms, that is too late to hedge.
- A late node was forgiven as soon as it answered a probe. One whose host stalls many times a second answers probes well.

Ten kinds of client ran side by side, with 54 rankers each at 10 lookups/s, twice for 45 s. Then some ran alone, in turns, near the peak. `experiments/fleet/knobs.patch` has them.

| | % within 12 ms | On the quietest third | p50, ms | Hedges, % of calls | % within 100 ms at 16,700/s | At 20,000/s |
|---|---|---|---|---|---|---|
| One ID to three replicas | 98.5, 99.8 | 100, 100 | 1.8 | | | |
| The prototype | 96.0, 98.8 | 99.8, 99.6 | 3.7 | 5.7 | 97.0, 97.5 | 96.4, 87.6 |
| As it was | 94.1, 97.0 | 98.7, 98.8 | 4.2 | 2.2 | 95.3, 99.2 | 94.4, 95.0 |
| Wake in time to hedge | 94.9, 97.8 | 99.5, 99.4 | 4.2 | 2.4 | | |
| Remember stragglers | 94.3, 97.7 | 98.9, 98.7 | 4.0 | 1.9 | | |
| A budget of 10% | 94.3, 97.5 | 98.7, 98.8 | 4.2 | 2.4 | | |
| Wake, and hedge a node that is usually slow as soon as any | 94.4, 97.6 | 98.9, 99.1 | 4.2 | 3.5 | | |
| That, at 1.5 times the mean, with 10% | 95.8, 98.8 | 99.8, 99.8 | 4.2 | 6.3 | | |
| **Wake and remember** | **95.4, 98.5** | **99.6, 99.5** | 4.0 | 2.2 | **96.7, 99.8** | **97.3, 99.9** |
| That, and hedge the usually slow | 95.3, 98.4 | 99.8, 99.6 | 3.8 | 3.2 | | |
| The same, but one straggle is forgiven | 95.1, 98.4 | 99.8, 99.7 | 3.8 | 3.2 | | |
| All of it | 95.7, 98.8 | 99.9, 99.8 | 3.7 | 4.9 | 95.4, 98.5 | **76.9, 76.0** |

I expected the budget to be the limit, as the prototype's is 10%. It gains nothing by itself. Eager hedges match the prototype at low load, but cost a fifth of the lookups at the peak, so the budget stays at 3%.

What landed differs from the chosen row in two ways. One straggle is forgiven, and a pause counts once, so that a reader does not leave its zone for every pause. And a ranker wakes early only if it would otherwise be too late to hedge:
waking early always failed two of the simulation's targets, with lost packets and at 95% of the peak.
