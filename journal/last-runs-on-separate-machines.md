# The last runs on separate machines

2027-01-10. Code: `bench/machines`. Raw results: `bench/results/2027-01-10-last-machines-*.txt`.

**At `43528da0`, 15 whole lanes answered 93.9 to 94.6% of 250,000 requests/s within 100 ms, where the prototype had 94.6. No run passes the gate, and a delta still took 9 to 18 s.** One likely cause was mended afterwards, and has not run on machines.
The real size was uploaded, but served no lookup, and that build never served at 180 x 3: I ran out of machine time. The clusters took 997 core-hours.

## The questions

These were written before any machine was started. They follow [the first runs of whole lanes](whole-lanes-on-separate-machines.md), whose method they keep.

| Question | Why one machine cannot say | The smallest cluster that answers it |
|---|---|---|
| What does the narrowed rule for stragglers cost? | No host stalls one party alone | One lane: 37 machines |
| Does a node of the real size take a delta and a rebuild in 16 GiB? How fast? | Links, disks and memory are each node's own | The same |
| What do the pace and the choice of a source each gain a delta, beside hosts with an uneven delay? | Timings here are spoilt by other work | 11 lanes of one shard: 40 machines of two cores |
| With [stalls no longer taken for queues](bugs/a-stall-is-no-queue.md), does a delta reach 15 lanes in 8 s? | It is the last of 210 followers that counts | 225 nodes and 31 others |
| Why is 180 x 3 behind the prototype: steering, hedges, patience or refusals? | The tail of 29 calls to separate hosts | The same 256 |
| Do lookups stay on time through a delta, a rebuild and small deltas, at 2.4 billion rows of 256 B? | 3 TB | 400 machines |
| What does the release's code do at 180 x 3, and in 15 whole lanes? | The rate | 256 machines, and 499 |

## Fifteen lanes

`43528da0` ran on 499 machines, laid out as before, with 2,403 rankers and TLS. **No answer was wrong, in 42 million requests.** Hosts withheld 6 to 12% of the time, and up to 68%, so by the rule for one machine every run is void.
A full run lasts 30 s, with the pauses, a delta at 5 s and a machine lost at 15 s. The rows are numbered in the order that they ran.

| | Requests/s | Run | % on time | In the cut-over | Within 12 ms | The quietest third: on time; 12 ms | p50, ms | % refused | One ID: within 100 ms; 12 | The delta, s | Aim |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 25,200, at 12 ms | Full | **93.9** | 93.3 | 93.9 | **99.8** | 4.0 | 1.2 | 99.98; 97.5 | 9.4 | 92 and 99: met |
| 1 | The prototype | Beside it | | | 94.9 | 99.9 | 3.6 | 0 | | | |
| 2 | 125,000 | Full | **98.71** | 98.68 | 71.3 | 99.99; 80.0 | 7.4 | 0.5 | 99.8; 94.3 | 10.5 | 99: **missed twice** |
| 7 | | Full | **99.02** | 98.99 | 72.3 | 99.98; 82.7 | 7.2 | 0.3 | 99.9; 94.2 | 10.6 | |
| 9 | | Full | **98.53** | 98.51 | 73.2 | 100; 80.8 | 7.2 | 0.7 | 99.7; 94.9 | 11.8 | |
| 4 | The prototype | 8 s | 99.22 | | 91.0 | 99.98; 98.0 | 4.2 | 0.3 | | | |
| 3 | 250,000 | Full | **94.61** | 94.74 | 44.2 | 99.56; 58.8 | 13.7 | 2.9 | 99.8; 85.6 | 18.1 | 95: **missed**, but within the two points of the prototype that are allowed |
| 8 | | Full | **93.87** | 93.58 | 40.2 | 99.04; 53.0 | 14.6 | 3.3 | 99.7; 85.1 | 10.2 | |
| 10 | | Full | **94.15** | 94.32 | 44.1 | 99.68; 59.5 | 13.7 | 3.3 | 99.5; 85.3 | 17.1 | |
| 4 | The prototype | 8 s | 94.62 | | 50.7 | 97.49; 57.6 | 11.8 | 4.2 | | | |
| 5 | 300,000 | 5 s | 92.7, or 278,000/s | | 29.5 | 99.4; 45.2 | 18.6 | 3.5 | 99.8; 77.0 | | |
| 5 | 600,000 | 5 s | 45.2, or **271,000/s** | | 0.1 | 56.0; 0.4 | Late | 36.1 | 99.7; 27.8 | | 90% of the peak: met |
| 6 | 165,000 | 16 s, a zone lost for 12 | **96.98** | | 49.7 | 98.3; 59.0 | 12.1 | 0.9 | 99.95; 94.0 | | 99: **missed** |

- The four seconds before the zone's loss had 98.6%, and the worst one after it 93.7%. The earlier build had 98.9% through such a loss, at 150,000 and on other hosts. I did not find why this was worse.
- **At 125,000 the typical request takes 3 ms longer than the prototype's, where the earlier build took 0.8 longer.** Nodes' machines now use 30% less CPU than the prototype's, and at a deadline of 12 ms the gap is 0.4 ms. So I suspect that nodes spend the patience that a long deadline offers. It is not traced.

### Where the time goes

| At 250,000/s, in run 3 | Measured | The limit | How that was counted |
|---|---|---|---|
| On time a second | 236,600 | 236,700 | The prototype, within a minute, with no delta or lost machine |
| The typical request, ms | 13.7; 4.0 at 25,200/s | 1.8; 3.3 | The kernel's least round trip, a gather and the cipher; and one ID sent to three replicas meanwhile |
| Sheaf's own CPU a request, ms | 1.29 | 0.50 | A gather, five calls over loopback, the cipher twice and a copy. The prototype took 1.29 too. |
| The machines' CPU a request, ms | 3.09 | 3.37 | The prototype |
| Packets a request | 11.8 | 10 | A call and a reply for each shard. The prototype took 12.6. |

| ms from when a request was due: typical; the slowest 1% | Calls made | First reply | Half | 90%, and the last | Done |
|---|---|---|---|---|---|
| 25,200/s, at 12 ms | 0.08; late | 2.3; late | 2.7; late | 3.7; late | 4.0; late |
| 125,000/s | 0.08; 10 | 2.9; 71 | 4.1; 90 | 7.0; late | 7.4; late |
| 250,000/s | 0.15; late | 4.1; late | 5.9; late | 13.3; late | 13.7; late |

| A delta of 65 MB, s: half; 90%; the last | The upload alone | Nodes have the bytes | Nodes have the version | Rankers do | The bytes need |
|---|---|---|---|---|---|
| 25,200/s | 1.1 | 2.2; 2.4; 3.1 | 3.3; 3.5; 3.7 | 4.7; 4.9; **9.4** | 0.5 |
| 125,000/s | 2.9 | 4.2; 4.8; **8.5** | 8.8; 8.9; 9.2 | 10.0; 10.1; 10.5 | |
| 250,000/s | 2.4 | 3.6; 4.9; **16.0** | 16.2; 16.4; 16.5 | 17.5; 17.5; 18.1 | |

| % of machines' time, at 250,000/s | Computing | Kernel | Interrupts | Disk | Waiting for packets | Withheld | CPU a request, ms: Sheaf; the tunnel; all |
|---|---|---|---|---|---|---|---|
| Rankers' | 11.9 | 28.8 | 4.2 | 0 | 45.0 | 10.2 | 0.62; 0.50; 1.90 |
| Nodes' | 8.1 | 20.5 | 5.1 | 0 | 54.8 | 11.5 | 0.67; 0.46; 1.19 |

**The last requests were last for their own ranker's host.** The quarter of rankers' machines with the most withheld had 93% of the misses at 25,200/s, 99% at 125,000 and 89% at 250,000. There 53% of the misses were refused, 37% lost most time before half of their replies, and 10% waited for a straggler.

### The delta is still late

[Two mends](bugs/a-stall-is-no-queue.md) took it from 7 s to under 3 on 40 machines. **At full size and under load they gained nothing that I can show**: 10.2 to 18.1 s, against 13.1 and 13.4 before, on other hosts.

- At 25,200/s the last node had the bytes in 3.1 s, against 8.5 before. The delay there is now the last ranker's. It counts as switched only once it gets an answer, and the worst machine had 7% on time.
- In the other six runs, I read the four last nodes of each. All but one were on hosts that withheld 43 to 68%, and that one is an artefact of a dropped copy. Most had a healthy source. They took a few MB, then **nothing for 3 to 5 s**, and then the rest, after new dials.
  Their machines were a fifth idle meanwhile, and still served 1,000 to 4,000 calls a second.
- **My own second mend probably made those halts.** Each change of source asks again for the eight messages under way. At 2 MB/s, the repeats of a few trials take those 3 to 5 s, and store nothing.
  [A scripted node shows that harm](bugs/a-stall-is-no-queue.md#the-second-mend-did-harm), but the machines' followers logged nothing. `0eac2cdd` mends it, and these runs were without that. Why they got so little to begin with is not traced. I suspect the pace, since on such a host nearly every packet is late.
- A delta that slips past 10 s meets the lost machine, and waits for a parked copy. That made run 3 so much longer, and probably run 10.

The small trial misled me: added jitter delays packets, but does not slow a node. I would next run 15 lanes of one shard with some nodes' processes stopped for 60% of the time, and log the follower's rounds. A delta with `--min-copies 2` should not wait for such a node, but that was not run.

## 180 x 3

These ran before the day's last changes, at `1db5e176` with the first mend, on 256 machines laid out as before. No answer was wrong. **Hosts withheld 3 to 5%, where the two earlier clusters' withheld 11 to 24.**

| | These hosts | The earlier two clusters |
|---|---|---|
| 12,600/s, % within 100 ms | **99.2**, for 10 s with a delta, which took 6.4 s. That passes the gate, but is too short to publish, and lost no machine. | 94.8 to 95.8 |
| Its typical request, ms | 9.9 | 27 to 30 |
| One ID meanwhile, % within 100 ms | 99.6 | 98.6 to 99.3 |
| 25,200/s | **97.0**, in five turns of 4 s | 62 to 90 |

The read path was nearly the same, **so most of the earlier failure was the hosts'.** A request needs 29 machines, and a router's 20, so it multiplies their stalls. The aim of 37,800 is still missed, and was not tried.

| At 12,600/s, ms | Calls made | First reply | Half | 90% | Last | Done | The limit |
|---|---|---|---|---|---|---|---|
| Typical | 0.08 | 2.9 | 4.4 | 6.3 | 9.4 | 9.9 | 1.8 by the kernel's round trip; 2.2 for one ID |
| The slowest 1% | 3.2 | 29 | 39 | 61 | 77 | 79 | 30 for one ID |

Machines computed for 7% of the time, were in the kernel for 21%, waited for 69%, and lost 3%. A request took 23 ms of their CPU, of which 7.3 were Sheaf's, against a limit of 0.6.
One slow ranker's machine of the 105 had 69% of the slowest requests. A router was the straggler in 31% of all requests, but in 2% of the slowest.

I expected readers to be too patient with slow replicas, and built `experiments/fleet/turns.patch` to show it. Its kinds of client ran side by side, and then the whole fleet, routers too, took turns.

| Switch | One lane, % within 12 ms | 180 x 3 at 15,100/s in all, % within 100 ms | 180 x 3 at 25,200/s, in turns |
|---|---|---|---|
| **As it is** | 94.7 | 98.88 | **97.0**: 98.2, 96.7, 96.6, 96.7, 98.1 |
| S: a straggle counts whatever the node's queue, as it once did | 94.9 | 99.03 | |
| U: choose a replica by how long it usually takes | 93.9 | 98.93 | |
| E and H: hedge soon after half have answered, with a budget of 9% | 95.4 | 98.94 | |
| S, E and H | 95.2 | 98.99 | 91.5: 97.5, 96.7, 93.9, 78.0 |
| U, E and H | 94.6 | 98.94 | 85.6: 80.1, 97.5, 77.8, 86.8 |
| P: offer servers no patience | | 98.84 | |
| R: refuse nothing, below six in flight | | 99.05 | With U, E and H, 80.7: 77.3, 94.1, 75.6, 75.9 |
| The prototype | 95.7 | | |

**I was wrong, and nothing changed.** Every switch is within 0.2 points at 180 x 3, and eager hedges tip it over nearer the peak. **The narrowed rule for stragglers costs 0.2 points or less**, which these runs cannot tell from nothing.
In turns on one lane at 16,700/s, it had 98.8% against the old rule's 98.1. On hosts that stall more it may cost more.

What stands in the way is packets. A ranker sends 63 for 29 calls, since it calls each node too seldom for its acknowledgements to ride along. At 25,200/s the busiest tunnel's thread was 73% busy.
Rankers also dialled 3,500 to 6,900 standby links a second throughout, as no run lasted long enough for them all. At 12,600/s those handshakes were a quarter of the rankers' CPU.

### A small delta

One trainer was to publish 100,000 rows every second, beside 12,600 requests/s from 2,520 rankers. It managed six of nine, and 98.8% of lookups were on time.

| s from the delta's own beginning | The first | The other five | The limit |
|---|---|---|---|
| It returns | 3.1, with 540 dials | 1.3 to 1.8 | |
| Every ranker has it, on half of their machines | 2.6 | 1.4 to 2.4 | 0.8 |
| On all | 3.7 | **2.9 to 4.4** | 1.7 |

**The aim of 2 s is missed.** The limit is only the time until each ranker next asks, at five lookups a second. Opening took 0.24 s, the upload 0.2, the seal 0.3 and the grace 0.6.

## The real size

**The row is not shown.** A rebuild on the default plan needs 15 GB for each of 540 nodes, so a machine of 16 GiB each, and I could have 500. I planned a delta and small deltas there, with two nodes a machine, and a rebuild on the plain plan. The second gave way to the third turn of the fifteen lanes.

At `43528da0`, 231 writers then sent all 2.4 billion rows of 256 B to 180 x 3 on 370 machines, in three lanes of 29. That is 3.0 TB.

| | |
|---|---|
| 97% of the rows were there | After 124 s, at 24 GB/s |
| Writers were done: half; 90%; the last | 146; 149; 166 s |
| Why the last were last | Two machines lagged for 30 s, and writers then left their four nodes. Both also ran writers, which were the last two. |
| The commit | After 96 s it still waited for a repair to give one of their shards its third copy. Then the machines' time ended. |

That wait is the default, and I should have asked for two copies. Two smaller runs had rows of 256 B, at `1db5e176` with the first mend, and 100 ms. No answer was wrong. Neither rate is known to be half of the highest.

| % on time; s until every ranker had the version | A delta of 5% | A rebuild | Between | Small deltas |
|---|---|---|---|---|
| 5 x 3 nodes of the real size, 6.2 GB each, at 600 requests/s | 100; 5.9 | 99.17; 53 | 99.44 | 97.5 |
| 140 million rows on 60 x 3, on 15 machines, at 480/s | 99.97; 22, with a node killed and one cut off | | 99.64 | Spoilt |

So the large publishes were within a point, where [an earlier build's uploads](a-run-at-full-size.md#what-broke-uploads-crowd-out-lookups) left 29% on time at full size. The small deltas were not, and took about 2 s each, from a host that withheld 25 to 40%.
A node of the first row had 13.5 GB after its rebuild and 14.1 at its peak, under a limit of 14.3.

## What stands in the way

| Aim | What stands in the way | The measurement |
|---|---|---|
| 99% at 125,000, and 95% at 250,000 | Rankers' hosts | Their quietest third had 99.98% and 99.0% or more. The prototype is under a point ahead. |
| A delta in 8 s | Third copies on hosts that withhold half of their time | Nine nodes in ten had it in 5 s. The others halted, probably on repeated messages. |
| A lost zone | Not known | 1.6 points, beside the seconds before |
| 37,800 at 180 x 3 | 29 calls and their acknowledgements, on hosts that stall | 97% at 25,200, where no switch helped |
| The real size | Machine time | It needs about 250 core-hours without a rebuild |

## Spoilt runs

| Run | What happened |
|---|---|
| The first load of the real size | I replaced one cluster by the next in a single command, which reached machines seconds apart. The new controller took the old cluster's catalog from nodes that still ran, and rightly awaited its witnesses. That cost 85 core-hours, and with them the release's runs at 180 x 3 and at the real size. **Stop everything in a command of its own.** |
| Small deltas on 60 x 3 | I rebased during the build, so every generator published the stream too. The check counted 12,534 answers as wrong, since it expected other versions. |
| Nodes of the real size again, at `43528da0` | The rebuild took 91 s, with one node's host withholding 40%, and ran into the stream that was to follow it. So the publisher's check expected other versions, and counted 556 answers as wrong. I fetched too early for the other generators' counts. |
| One ID, beside the smaller runs of 256 B | The prototype's rankers and servers were given different counts of rows, so it failed its own check, or did not start. |
| Four deltas to 15 lanes on 256 machines | The 24 rankers' machines were overloaded, with 86% on time, and two started late. Only the deltas' times are used. |
