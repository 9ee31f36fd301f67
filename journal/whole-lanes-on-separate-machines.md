# Flights and whole lanes on separate machines

2027-01-10. Code: `bench/machines`.

**On 499 machines, 15 whole lanes answered 95.2% of 250,000 requests/s within 100 ms, a point below the prototype.** A delta took 13 s, so no run passes the gate. At 180 x 3, 37,800 is missed by far. The clusters took 894 core-hours. [Later runs](last-runs-on-separate-machines.md) repeat these.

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
The workload is `kestrel` from a seed: 20 million rows of 64 B, 4,000 IDs a request, and TLS. Every answer was checked. In whole lanes a node has a machine and four threads, and a ranker's machine has nine rankers in one zone.
Four times a second a node pauses for 50 ms. A lost machine dies silently: its servers are killed behind a packet filter, so no connection is reset.

`bench/results/2027-01-10-machines-*.txt` have every figure, and the large runs' steps.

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

So there was nothing to take off a healthy request. Over three fifths of a machine's work is the tunnel's and the kernel's beneath it. No function of Sheaf's has over 1% of a ranker's machine, and only the gather has more on a node's.

**Upkeep is small.** 2,412 nearly idle rankers, on 15 lanes folded onto these machines, cost three routers 0.8 cores and 13,000 packets a second, for views and reports. That is under half a percent of the packets at 250,000 requests/s.

### Stragglers

At 12 ms Sheaf lost three times as many lookups as the prototype at the same moments: 5.0% against 1.5%. Three quarters of the misses waited for one straggler, and **only 23% had been hedged**.
Two nodes, whose hosts withheld 27 and 35% of their time, were the last in 60% of the misses, and still had 68 and 87% of the mean calls.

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

That form then ran beside the old client on other machines, whose hosts withheld 17 to 19%. Within 12 ms it had **69.2% against 58.4**, and the prototype 72.7. On the quietest third they had 95.8, 84.2 and 95.7. That is one run, and the new build also had other changes to holding back.
On those hosts one lane had only 89.7% within 100 ms at 16,700/s, and 86.6% through a delta and a lost machine, with 99.6% on the quietest third. The prototype did not run at that rate there.

## Fifteen lanes

499 machines with 1,996 cores: 225 nodes, 267 machines with 2,403 rankers, three each for routers and controllers, and the publisher's. The build was `1422e85b` with the two changes above.
The nodes formed a cluster in 6.6 s, and the first version took 18.5 s. **No answer was wrong, in 20 million requests.** Each row is one run, in the order of its number.
By the rule for one machine every run is void, since hosts withheld 6 to 10% of the time, and up to 62%. None passes the gate.

| | Requests/s | Deadline, ms | Trouble beyond the pauses | % on time | In the cut-over | Within 12 ms | The quietest third: on time; 12 ms | p50; p99, ms | % refused | One ID, within 12 ms | Aim |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 25,200 | 12 | 30 s, a delta, a lost machine | **93.3** | 93.1 | 93.3 | **99.5** | 4.8; late | 0.5 | 97.2 | 92 and 99: met |
| 1 | The prototype, at the same moments | | | | | 93.9 | 99.7 | 4.5; 32 | 0 | | |
| 2 | 125,000 | 100 | The same | **99.22** | 99.20 | 86.7 | 99.98; 94.6 | 5.7; 81 | 0.3 | 95.6 | 99: met |
| 4 | The prototype | 100 | 15 s | 99.53 | | 91.5 | 100; 99.4 | 4.9; 64 | 0.2 | | |
| 3 | 250,000 | 100 | 30 s, a delta, a lost machine | **95.15** | 94.95 | 62.6 | 99.63; 79.9 | 9.5; late | 2.3 | 84.1 | 95: met, barely |
| 5 | The prototype | 100 | 15 s | 96.36 | | 72.4 | 99.77; 88.5 | 7.9; late | 2.7 | | |
| 6 | 300,000 | 100 | 6 s | 90.8, or 272,000/s | | 43.3 | 99.0; 65.4 | 14; late | 3.9 | 70.1 | |
| 7 | 500,000 | 100 | 6 s | 58.1, or **290,000/s** | | 1.9 | 70.6; 4.5 | 80; late | 23.6 | 22.9 | 90% of the peak: met |
| 8 | 150,000 | 100 | 22 s, a zone lost for 11 | **98.88** | | 79.3 | 99.96; 89.9 | 7.0; late | 0.4 | 94.6 | 99: **missed** |

- Row 7 is twice the target rate, but only 1.8 times row 6's goodput. Its worst second had 251,000 on time.
- The zone took 75 nodes, a router and a controller that did not lead. Its rankers lived. The four seconds before the loss had 98.9%, and the worst one after it 97.7%. So the hosts cost more than the zone did. 25 lookups ended as `unavailable`.
- **A delta took 11.8, 13.1 and 13.4 s to reach every ranker**, where the gate allows 8. See [below](#why-a-delta-is-late).
- At 2.4 billion rows of 256 B, `sheaf plan` gives each of these nodes 132 GB for one version, and a limit of 295 GB. At 180 x 3 on the default plan that is 6.6 and 15 GB. The answers would be four times as large too, which was not run.

### Where the time goes

| At 250,000/s | Measured | The limit | How that was counted |
|---|---|---|---|
| On time a second | 237,900 | 240,900 | The prototype, within a minute, with no delta or lost machine |
| The typical request, ms | 9.5; 4.8 at 25,200/s | 1.4; 3.3 | The kernel's least round trip, a gather and the cipher; and one ID sent to three replicas meanwhile |
| Sheaf's own CPU a request, ms | 1.09 | 0.37 | A gather, five calls over loopback, the cipher twice and a copy. The prototype took 1.13. |
| The machines' CPU a request, ms | 3.35 | 3.28 | The prototype |
| Packets a request | 11.7 | 10 | A call and a reply for each shard. The prototype took 12.7. |

| ms from when a request was due: typical; the slowest 1% | Calls made | First reply | Half | 90%, and the last | Done |
|---|---|---|---|---|---|
| 25,200/s, at 12 ms | 0.09; 6.3 | 3.0; late | 3.6; late | 4.4; late | 4.8; late |
| 125,000/s | 0.08; 6.4 | 3.1; 48 | 3.8; 61 | 5.5; 77 | 5.7; 81 |
| 250,000/s | 0.13; late | 4.4; late | 5.7; late | 9.1; late | 9.5; late |

| A delta of 65 MB, s: half; 90%; the last | The writer is done | Nodes have the bytes | Nodes have the version | Rankers do | The bytes need |
|---|---|---|---|---|---|
| 25,200/s | 1.3 | 1.9; 2.9; **8.5** | 8.6; 8.9; 9.0 | 9.8; 10.0; 11.8 | 0.5, for the writer's three copies and four hops at 640 MB/s |
| 125,000/s | 1.4 | 2.1; 2.7; **11.0** | 11.1; 11.3; 11.5 | 12.4; 12.4; 13.1 | |
| 250,000/s | 1.5 | 2.0; 4.5; **11.5** | 11.8; 12.0; 12.0 | 13.0; 13.1; 13.4 | |

| % of machines' time, at 250,000/s | Computing | Kernel | Interrupts | Disk | Waiting | Withheld | CPU a request, ms: Sheaf; the tunnel; all |
|---|---|---|---|---|---|---|---|
| Rankers' | 10.7 | 29.4 | 4.8 | 0 | 45.0 | 10.1 | 0.55; 0.44; 1.89 |
| Nodes' | 12.0 | 22.9 | 5.7 | 0 | 49.5 | 9.9 | 0.54; 0.42; 1.45 |
| Routers', which serve only views | 5.7 | 9.5 | 3.0 | 0 | 77.0 | 4.9 | 0.003 |

Idle cores wait for packets. Even at 500,000/s they were idle for a third of the time.

**Why the last were last: their own ranker's machine.** The quarter of rankers' machines with the most withheld had 85% of the misses at 25,200/s, 97% of the slowest 1% at 125,000/s, and 86% of the misses at 250,000/s.
That quarter of the nodes was last in 29 to 33%, so steering leaves them little more than their share. At 250,000/s, 49% of the misses lost most time before half of their replies had come, 47% were refused, and 4% waited for a straggler.

**Two fears came to little.**

- *Many peers.* The prototype's machines were each given one lane, and had about 17 peers. Sheaf's rankers' machines had 108, and its nodes 160. That cost a ranker's machine about 0.1 ms a request outside Sheaf, partly in the search for a tunnel's socket.
- *Uneven lanes.* Homes are drawn by chance. At 250,000/s the lanes had 0.85 to 1.13 of the mean, a lane's zones 0.75 to 1.33, and single nodes 0.4 to 1.8, as readers left slow ones. The busiest quarter of nodes was last in just 25% of the misses.
  I had planned to deal homes out in turn, and did not build it. Readers kept to their lanes: dials were 350 a second, against 1,760 at 500,000/s, when they tried their second.

**What stands in the way** is a point or so to the prototype, and then the hosts. The quietest third of rankers' machines had 99.6% at 250,000/s.

### Why a delta is late

Nine nodes in ten had its bytes in 3 to 5 s, and the last few needed 8 to 11. I read five of those second by second. Three were on hosts that withheld 35 to 60%, and two were healthy, with a stalling source as the likely cause.
Most of the time they took **260 to 520 KB in a second, or nothing: the floor of [`SendPace`](bugs/uploads-crowd-out-lookups.md) is 256 KiB/s.** After 7 to 9 s they sped up, which is about the two lulls in which it learns that a delay is not its own.
So this looks like its known gap with jitter. On one machine that gap costs a writer time, but among 210 followers some always meet it, and the publish waits for them.

- A follower keeps a source for as long as it brings any rows, though the parent's other two replicas may have had them all for seconds.
- The leader waits for third copies, and in run 1 began to park three whole shards of 288 MB on stand-ins, for want of 14 MB each. It dropped them two seconds later.

`experiments/fleet/pace.patch` tried to show the cause, on 11 lanes of one shard that each took a delta of that size. The variants took turns.

| | Until the last node had the bytes, s | Tests of `SendPace` that pass, of 8 |
|---|---|---|
| As it is | 1.8, 1.2, 1.8 | 8 |
| No pacing | 1.8, 1.4, 1.4 | |
| A period with no acknowledgement changes nothing | 1.4, 2.7, 1.6 | 3 |
| That, and every cut needs proof of a queue | 2.8, 1.6, 6.4 | 3 |

**It showed nothing**: the worst of those 33 hosts withheld 41%, and the present rule did not crawl. Both of my rules made it worse, so the cause is inferred from the rates alone, and nothing is mended.
I would next have a follower leave a source that brings far less than it lists, and then test against nodes whose whole network stalls for 20 to 100 ms at a time.

## 180 x 3

256 machines with 1,024 cores, laid out as in [the first table](where-the-time-goes.md): 90 for three lanes of 28 shards, 36 for the 96 wide shards, with a thread for each node, 21 routers, and 105 for 2,520 rankers. The build was that of the fifteen lanes, and the deadline 100 ms.
No answer was wrong. **These hosts withheld 15 to 22%, twice as much as then, and no rate had 99% on time.** Even one ID sent to three replicas missed 1 to 3%. The prototype calls 31 machines here.

| Requests/s | Probes of 6 s: % on time; on time a second | The quietest third | % refused | Dials/s | 30 s, with a delta and a lost machine | The prototype, twice for 5 s | 0.2.0, on the earlier hosts |
|---|---|---|---|---|---|---|---|
| 12,600 | 95.8; 12,000 | 99.8 | 1 | 4,300 | | | 98.8 |
| 25,200 | 79.8; 20,100 | 92.4 | 10 | 5,200 | 85.5 | 93.2, 86.8 | 86.1 |
| 31,500 | 78.5; 24,800 | 93.5 | 11 | 3,600 | | | 82.5 |
| 37,800 | 60.8; 23,000 | 73.9 | 23 | 2,700 | 66.5 | 83.5, 76.5 | 45.4 |
| 44,100 | 52.3; 23,100 | 61.6 | 31 | 1,800 | | | 10.7 |
| 50,400 | 49.6; 25,000 | 61.4 | 33 | 1,800 | | | 36.5 |
| 75,600 | 29.4; 22,200 | 36.5 | 53 | 2,300 | | | 27.8 |
| 25,200 again | 85.4; 21,500 | 96.7 | 8 | 870 | | | |

**There was no collapse, and the rate is no higher.** Overload gave 22,000 to 25,000 a second, where 0.2.0 fell to 4,700. Dials fall as the load rises: they are mostly the idle links that each ranker earns to the 96 wide shards.
Those came within the runs, since the warm-up lasts 2 s, and cost the rankers 0.27 of their 2.2 ms a request at 25,200/s.

| In the full run at 25,200/s | Calls made | First reply | Half | 90% | Last | The limit |
|---|---|---|---|---|---|---|
| The typical request, ms | 0.14 | 4.6 | 7.7 | 21.6 | 39.6 | 1.8 by the kernel's round trip; 4.4 for one ID; 19 to 23 for the prototype |

Machines computed for 10% of the time, were in the kernel for 28%, waited for 45%, and lost 18%. A request took 115 packets and 15 ms of their CPU, against 12 and 3.4 to 4.3 in whole lanes.
**A typical request spends four fifths of its time on the second half of its replies.** With 29 calls, and a router's 20 behind one of them, nearly every request meets a stalling host. The worst quarter of the nodes' and routers' machines was last in 64% of the misses.
What stands in the way is the number of calls, which the memory rule fixes. The prototype fails the same way, with no router.

### A second cluster

My ladder began too high to find the rate with 99%, and its first probes were full of dials. So the question stands: what is that rate? This time the probes go down to 6,300, and two come first for the dials.

The build was `c4d49b9e`. Hosts withheld 11 to 18% from the rankers and 14 to 24% from the nodes, more as it went on. No answer was wrong. The rows are in the order that they ran.

| Requests/s | % within 100 ms; on time a second | The quietest third | One ID | Dials/s | The prototype, after the probes |
|---|---|---|---|---|---|
| 18,900, twice | 96.6, 95.2 | 99.6, 99.4 | 99.6, 99.1 | 4,100, 4,500 | |
| 6,300 | **99.2** | 99.9 | 99.9 | 3,100 | |
| 12,600 | 95.1 | 99.3 | 98.6 | 2,000 | 98.1 |
| 25,200 | 89.6; 22,600 | 98.4 | 98.3 | 1,900 | 81.3 |
| 31,500 | 58.2; 18,300 | 62.0 | 98.5 | 1,800 | |
| 37,800 | 47.1; 17,800 | 49.8 | 98.5 | 1,400 | 42.6 |
| 12,600, for 30 s with a delta and a lost machine | 94.8 | 98.9 | 99.0 | 3,800 | |
| 25,200, likewise | **62.0**; 15,600 | 69.4 | 99.0 | 3,800 | |

**The rate with 99% was 6,300, in a probe, against an aim of 37,800.** The prototype did not reach 99% at 12,600 either. The deltas took 7.3 and 12.5 s.

Overload was no plateau here. It kept 79% of the best probe's goodput, and swung between 23 and 73% on time from second to second. The last run was far worse than the first cluster's 85.5% at that rate, on the quietest third too.
Its nodes' hosts withheld 24% against 19, and the build differed, so I cannot say which was the cause. Rankers were still dialling after a minute, and I did not find how many of those dials were not for idle links.

## The day's last build

Hedging and the rule for stragglers changed after the large run. Does a client of `4563821f` do as well as that run's? One lane answers that.

The servers were the later build's. Hosts withheld 10 to 22%, and no answer was wrong.

| | % within 12 ms, side by side for 40 s | The quietest third | p50, ms | % within 100 ms at 16,700/s, in turns | At 20,000/s |
|---|---|---|---|---|---|
| The large run's client | 84.7 | 97.1 | 5.4 | 87.7, 85.2, 95.6 | 66.4, 87.8, 87.9 |
| `4563821f` | **82.6** | 96.1 | 5.9 | 66.7, 92.9, 93.5 | 76.0, 85.4, 92.8 |
| The prototype | 88.4 | 99.4 | 4.5 | 95.4 | 89.6 |

**At 12 ms it lost two points,** in that one run, which is more than the margin by which the large run met its aim. My guess is `7ac3364d`, which counts no straggle against a node that reports a queue, for the sake of shared processors. A host's stall can show as a queue too.
Near the peak the hosts' changes hide any difference. A full run at 16,700/s had 91.5%.

So the fifteen lanes' figures are those of one build on good hosts, and were not repeated. On two of the three clusters with one lane, hosts were worse, and its full run at a fifteenth of 250,000/s had 87 and 91%.

## Spoilt runs

| Run | What happened |
|---|---|
| The delta on 15 folded lanes | One generator's host withheld two thirds of its time, and it was 28 s late. The others had 99.98% on time. |
| The same layout at 14,000/s, on worse hosts | 87.8% were on time, and the delta took 9.7 s. |
| Three of the twelve runs of `pace.patch` | One generator was late, since I allowed only 8 s to warm up. Two of those nine machines lost over 60% of their time, so the shares on time, 88 to 99.99%, say nothing of pacing. |
| Later probes of several ladders | The publisher's generator, which adds 2 requests/s and reads the servers' counters, left no counts. So those probes have no balance of shards, and their calls leave out the routers'. |

Every ranker's machine left its counts in every run on 256 or 499 machines.
