# Pacing dials, and standby links

2027-01-10. Code: `src/flight/dialling.h`, `Paths::EarnStandby`, `HandshakeThread::Bypass`.

**At 60 x 3 on 32 cores, each of the four events kept over 99% on time, in one run. Where twenty nodes share a core, a returning zone and an arriving crowd still miss that.**

## The problem

[Flights](flights.md#links-are-wanted-or-needed) were to be paced by their own handshakes, four dials at a time. On sockets, 2,500 rankers who arrived at 180 x 3 made **1.8 million connections** in 30 s, where 245,000 were wanted.
Ten of them were served. Handshakes had 2.2 of the 32 cores, and dialling and accepting, at the priority of lookups, had 11.5. The host withheld 3 cores in that run, so it is void as a figure, but not as a diagnosis.
Reading the code gave four ways in which a slow greeting drew more dials:

1. A dial gave up its place among the four after 250 ms, whatever the reason.
2. A call with nowhere to go dialled another replica every 20 ms.
3. Routers are few, so they greeted last. A reader without one wanted all three replicas of all wide shards, for a minute.
4. Second and third replicas followed the first at full speed, in front of other readers' first.

When all routers restarted, the trouble was the opposite. Nearly every lookup needs a wide shard, and no ranker had a link to one. So 4,700 of 5,700 misses were `unavailable`, and the dials then filled the cores for 3 s more.

## What was built

| Rule | Why |
|---|---|
| A dial that the server's machine has taken keeps its place for four times as long as greetings have lately taken. Each round that nobody greets lasts twice as long as the last. | A paused node holds one place for 250 ms. A crowd draws ever fewer dials. |
| One router, and one live replica of each shard that is called, come first. All else is a *spare*: one at a time, with a rest of 32 greetings after each handshake. | Only one reader in 33 has a spare under way, however slow the servers are. |
| A reader's first 16 links are not paced, and it can save up 4 s of rests. | A small cluster, or an idle one, is linked at once. |
| While nodes are slow to greet too, a reader waits for a router that has taken its dial. | One handshake costs less than 90. Routers that are only paused leave the nodes quick, and are passed by as before. |
| Every fourth flight with wide IDs earns an idle link to one more wide shard. | Losing the routers then needs no dial. A reader that is seldom used never pays for it. |
| Going round the routers wants the wide shards' other replicas for 2 s, not for a minute. | Routers are back sooner than that. |

**Cost.** At 180 x 3 a ranker in regular use holds up to 90 more idle links, beside its lane's 90. [Whole lanes](../docs/reference/placement.md#whole-lanes) need none. A new ranker in a large cluster has no second replica to hedge to for its first seconds:
by arithmetic about 14 s for 30 shards, if a handshake takes 10 ms.

| Another way to outlive the routers | Verdict |
|---|---|
| Restart them faster | 99% of 6 s allows 60 ms. The router of a 2 x 3 cluster took 130 ms to listen, before any client's handshake. |
| Dial the wide shards faster | That was the storm. |
| Datagrams, which need no connection | With them switched on, the crowd still made 1.1 million connections in 20 s, in a void run. We did not find out why. They are not the default. |

## Figures

TLS and `kestrel` with a twentieth of its rows, on a 32-core EPYC virtual machine. Every answer was checked, and none was wrong. The builds did **not** take turns: each column is a sitting of its own, and "before" is one run.
Of its six rounds, five were void, with 2 to 5 cores withheld. The first form lacked the wait for a router, and dialled three routers at once. Neither form had the last section's change.

| The running rankers' lookups on time, % | Before | The first form | Now |
|---|---|---|---|
| **60 x 3 on 32 cores,** 100 rankers, 6,000 a second, 12 ms: the leader dies | void | 100 | |
| A zone dies; it returns | void | 99.47; 99.99 | |
| All routers restart | void | 99.45 | |
| **2,500 arrive at 180 x 3,** 100 ms, over 30 s | 11, void | 98.3 | 98.3 |
| Of those, served in the 30 s; connections | 10; 1,796,000 | 1,672; 216,000 | 2,288; 189,000 |
| **20 x 3 on 8 cores,** 150 rankers, 2,000 a second of a peak of 3,200 to 3,800, 12 ms: the leader dies | 99.94 | 99.85; 99.81 | 99.75 |
| A zone dies | 98.74 | 99.12; 99.08 | 99.36 |
| It returns | 82.0 | 89.0; 85.9 | 92.7 |
| All routers restart; connections | 52.3; 6,000 | 98.88; 98.43; 2,100 | 97.4; 1,900 |
| **300 arrive at 30 x 3 on 8 cores;** connections | 64.9; 18,500 | 87.7; 73.7; 9,800 | 71.4; 61.6; 10,000 |
| All routers then restart, 10 s after they came | 81.1 | 88.9; 91.0 | 91.5; 82.3 |

The probes for the peak of 60 x 3 were void. [Earlier ones](flights.md) passed at 10,000 a second.

```sh
sheaf-bench generate kestrel k --scale 0.05 --seed 57
events="kill-leader kill-zone restart-routers --phase-duration 6"
sheaf-bench fleet k $events --rankers 100 --rate 6000 --client-cores 10 --router-cores 3
sheaf-bench fleet k arrive --shards 180 --arrivals 2500 --arrival-rate 0.3 --arrival-duration 30 --rankers 20 --rate 500 --deadline-ms 100 --client-cores 0
# On 8 cores, four cases at a time:
sheaf-bench fleet k $events --shards 20 --rankers 150 --rate 2000 --client-cores 4 --router-cores 1
sheaf-bench fleet k arrive restart-routers --phase-duration 6 --shards 30 --arrivals 300 --arrival-duration 10 --rankers 10 --rate 1000 --client-cores 4 --router-cores 1
```

The rules were not timed one by one. The standby links are the only ones that act when routers restart under settled rankers. The wait for a router, with the routers' pace, is all that differs between the last two columns.

## What stands in the way

- **Arrivals start on the running rankers' cores.** In the large crowd, 99% of the misses fell in the first 2 s, in which 2,500 clients loaded certificates and started threads. The same first second costs the small crowd 2 to 4 points.
- **Dozens of handshake threads share a core.** Each is sure of a tenth, so together they take most of it, and half to three quarters of the misses are then readers' own refusals.
- **A zone's 23 processes start on the three cores that the other 40 nodes are using.** A node's start took about 0.1 s of CPU, half of it at the priority of lookups. Nearly all misses fell in the first 2 s.
- **A ranker that has made few lookups has no standby links,** as in the last row.

## Tried, and not kept

Each is one run on 8 cores, beside the runs above.

| On time, % | 300 arrive | A zone returns |
|---|---|---|
| Handshakes at nice 10, as now | 87.7; 73.7; 71.4; 61.6 | 89.0; 85.9; 92.7 |
| At nice 15 | 93.3; 91.4; 95.8 | |
| At nice 19 | 95.7; 97.3; 95.9 | |
| In the idle class | 97.0, with 35 not served | |
| A node's first load at nice 10; at 15 | | 85.2; 82.0 |
| That at 10 or 15, and handshakes at 15 | | 95.1; 93.9; 93.4; 84.5 |
| That at 15 or 19, and handshakes at 19 | | 96.6; 89.0 |
| Turns of 0.2 ms for serving threads | 94.3 | 87.8 |
| Those turns, the first load at 15, and handshakes in the idle class | | 99.1 |

At nice 15 the large crowd kept 98.9%, and 2,488 were served in 30 s. So a lower priority is the cure where processes crowd a core. **It was not taken,** because nice 10 already starves on a machine that other programs fill, as below,
and nice 15 has a third of that share. A server with cores of its own has one such thread, and needs no cure. The short turns lost 1 to 2 points when a zone died, in all three runs that had them.
A lower class with a rescue for starved steps might have both, and was not built.

Nor was one connection to each router. A client still has one for calls to each of three, one for views and one for hot lists. A hot list can have megabytes, which would hold up replies behind it,
and views and lists choose their routers by different rules. Sharing those two would save one handshake of about 38.

## A client keeps its priority

With 6 to 10 runnable threads on each core, the outside checker saw new clients' lookups fail or wait for seconds, where 0.2.0's did not. Their handshakes had starved, and the errors blamed the nodes.
The first cure ran them on the client's own loops until `Connect` returned. [That only eased it](outside-check-of-0.3.0.md#what-failed), since most dials follow the first lookups.

Keeping that up until the first answer would have moved the edge again: a lookup can need a new link at any age, and then waits for a thread that is meant to yield to it.
So **a client's thread for handshakes now has the client's own priority.** It still keeps OpenSSL off the loops. The only dials for which no lookup waits are those of spare links, which the pace above already holds to a small share.
With twelve spinning threads on the client's one core, and its router paused after `Connect` so that it must dial 8 shards, the slowest of 30 first lookups took 1.44, 1.72 and 1.20 s before, and 0.47, 0.58 and 0.41 s now, in turns.
None failed in either, and the old build was at `-O1`. With no router, `Connect` makes those dials itself, and the two did not differ.

I also deleted the first cure as needless, and was wrong. An outside check makes 60 clients at once in one process, and the one thread then had a sixtieth of its time: the slowest `Connect` took 4.6 and 6.7 s, where it had taken 1.0 and 1.1. Both now stand.

Routers and nodes keep nice 10, since there a crowd of strangers competes with lookups. The tables above were taken with clients at nice 10, and were not repeated: arrivals that share cores with running rankers may now cost those more.

## Wrong guesses

- That "four at a time" was a window. With a fixed time-out it is a rate of 16 a second, which 2,500 readers cannot be given.
- That a node's first load was what a returning zone costs. Lowering it alone gained nothing.
- That a rest in proportion to the greeting would leave cores idle. It settles where they are just full, so it bounds the queue and not the work.
- That a needless wake-up is harmless. Readers with no routers at first kept the timers of standby links too. That alone took the simulation's overload on full links, at a deadline of 1 s, from over 80% of its capacity to 68 to 80%.
  The timers are gone, and the target holds again. But it holds by chance, if so little can move it.
