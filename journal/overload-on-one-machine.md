# Overload, crowds and lost zones on one machine

2027-01-10. `1db5e176` is before [the mended window](overloaded-rankers.md) and [a router that rests](a-router-that-rests.md), and `43528da0` after. [The raw results](../bench/results/2027-01-10-43528da0-overload.txt) have the commands.

**Overload now gives a plateau. A lost or returning zone, a restart of all routers and an arriving crowd still miss 99%.** No answer was wrong in any run.

## Method

TLS, and `kestrel` with a twentieth of its rows, on 24 of the 32 cores of an AMD EPYC (Zen 5) virtual machine. Other work filled the other eight. The layout is 60 x 3 and the deadline 12 ms, but for the crowd.
**There is one run of each, and the commits did not take turns:** they ran about an hour apart, on different seeds. So a few points mean nothing.

The peak is the highest probe of 2 s that had 99% on time, with 150 rankers. A spike lasts 2.5 s, and rises from a quarter or a half of the peak. The older commit's are probes of 2 s, with no recovery.

## The table

| | Target | `1db5e176` | `43528da0` | |
|---|---|---|---|---|
| The peak, requests/s | | 14,000 | 21,000 | |
| % on time at 95% of it | 99 | Not run | 99.5 | Met |
| Goodput at twice the peak, % of it | 90 | 119, at 2.6 times | 88 | **Missed** |
| At four times | 80 | 51, at 5.1 times | 85 | Met |
| Recovery from those, s | 1 | | 1.0; 1.2 | **Missed** at four times |
| 2,500 arrive at 180 x 3: served in 60 s | All | 2,374 | 2,498 | **Missed** |
| The others within 100 ms, % | 99 | 98.3 | 98.0 | **Missed** |
| At 60% of the peak, % on time: a zone dies | 99 | 98.6 | 98.0 | **Missed** |
| It returns | 99 | 91.1 | 97.4 | **Missed** |
| The leader dies | 99 | 99.96 | 99.8 | Met |
| All routers restart | 99 | 93.4 | 93.7 | **Missed** |

The older peak is low for its goodput: it had 97% on time at 18,000, and kept 18,554 a second at 20,000. Beside that, its spikes kept 90% and 38%. The newer kept at most 21,700, so 85% and 82%.
The last four rows ran at 8,400 requests/s and at 12,600, so the newer commit had half as much load again. Each is judged over 6 s.

| On 8 cores, at 20 x 3 | `1db5e176` | `43528da0` |
|---|---|---|
| 40,000 IDs a lookup through a delta; the leader killed twice: % on time | 99.92; 99.77, passed | 99.83; 99.78, passed |
| All nodes on one core, plain text, 100 ms: goodput at four times the most that any probe kept, which must be 75% | 1,692 of 2,394: 71%, **failed** | 2,527 of 3,195: 79%, passed |

That last margin is thin, and the probes swing: the newer commit's kept 1,900 to 3,200 a second, and not even 2,000 offered had 99% on time.

`gusty`, with two router cores, had 97.4% on time at 4,000 requests/s and 95.6 at 6,000. It now has 99.3 and 98.9, and every miss is in [the burst that meets a router's pause](overloaded-rankers.md#gusty).

## Worse and void runs

- The probes at 15,400, 16,200 and 17,100 passed, and were void, with 0.35 to 0.65 cores withheld. Those at 18,000 to 21,000 had 99.4 to 99.7%. On a second cluster, 22,000 had 98.3% and 23,500 had 88.3.
- With only the mended window, 18,000 had 98.99%, and the one-core spike kept 1,788 a second over 7 s.
- At 20 x 3 on 8 cores, the older commit had 98.2% when a zone died, 95.6 when it returned, and 99.3 when the routers restarted. A build in between had 99.9, 91.0 and 98.5, with fewer rankers and more load.
- The crowd's other three runs, below, served far fewer.

## What stands in the way

**The spike's onset.** A window opens only after 400 ms, so that a burst of a third of a second is not refused. The first four tenths of a second were the worst of both spikes: at twice the peak they kept 9,500 a second, and the rest 20,200.
A spike of 6 s would by that arithmetic keep 93%. Recovery waits for a narrow window to open again, and [quicker growth swings](holding-back-while-it-helps.md#wrong-guesses).

**A zone dies.** 1,455 of 1,495 misses were in the first second, and three in five were answered late. A third of the rankers then lose their router and their first replicas at once, and 2,800 connections were made. I did not profile it.

**It returns.** Its 60 nodes start on the cores of the other 120. In a profile at 20 x 3, the servers' cores were full for 1.6 s: lookups had 35%, the first load 22 to 26% for 0.7 s, and handshakes then 40 to 47%.
[Lower priorities were tried](pacing-dials.md#tried-and-not-kept), and starve on a busy machine. Nodes with machines of their own would not share this.

**All routers restart.** They took 0.7 s to come back, and 4,447 of 4,779 misses were in the first second. Meanwhile each lookup calls about 15 wide shards itself, beside its 10.
That likely costs more than the 40% that is spare. [Whole lanes](../docs/reference/placement.md#whole-lanes) need no router.

**The crowd.** 490 of the others' 606 misses were in the first 2 s, while 2,500 clients started on their cores. 300 are allowed. The crowd then keeps 23 cores full for the whole minute, with 440,000 connections at 3 ms each.

Every new client needs a view from one of 3 routers or 18 seeds. Each of those greets on one thread of low priority, beside 540 such threads that greet the clients that are already through.
In one run, a router's had 0.05 s of CPU in each 5 s, though it was always ready. In a profile of 1,700 arrivals at 90 x 3 on 12 cores, about 1,000 were still connecting after 6 s, and 50 were served in 16 s.
A `Connect` that fails after 10 s then starts afresh. Servers with machines of their own do not compete so.

| Tried on the crowd, and not kept | Served | Connections | The others, % |
|---|---|---|---|
| An idle reader may owe 30 s of rest before its spare links, not 4 | 560 in 40 s | 328,000 | 93.7 |
| A reader still waits for routers after its first dial to them has timed out | 266 in 30 s | 295,000 | 97.6 |

Both were guesses about the links for calls, which is not where most clients were stuck. I have no run of those lengths without them, so they may have done no harm. They are `experiments/holding-back/crowd-*.patch`.
Next I would try one connection to a router for the view, the calls and the hot list, and a `Connect` that asks further seeds ever more seldom.

## Tried on nodes that share one core

There the first 0.9 s of a spike keep almost nothing, and the next second a third of the peak. These are simulated, with 200 rankers and 100 ms, as % of 2,400 lookups a second in three seeds. None ran on sockets, so none was kept.
The switches are `one-core.patch`.

| | |
|---|---|
| As it is | 95; 96; 95 |
| A share begins after four windows, not eight | 97; 94; 96 |
| It rises four times as fast | 97; 97; 96 |
| Nodes aim at a wait of 8% of the deadline | 96; 90; 95 |
| A reader holds back once two replicas are jammed, not all | 95; 96; 97 |
| A call stays with a late replica that has a queue | 101; 102; 100 |
| A router's cycle lengthens with its flights under way | 103; 101; 100 |
