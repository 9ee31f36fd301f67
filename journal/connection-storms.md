# Connection storms

2027-01-09. Code: `bench/fleet.cc`, `src/calls/dial_pace.h`, `src/engine/directory.cc`, `src/net/server.cc`. A storm of 300 clients now ends by itself. **One of 2,500 on one busy machine does not.**

## The problem

When 2,500 clients connected at once to 180 x 3 on one machine, those already running lost every lookup, and the storm did not end. `sheaf-bench fleet` repeats it:

    sheaf-bench fleet KESTREL arrive --shards 180 --rate 2000 --deadline-ms 100 --client-cores 0
    sheaf-bench fleet KESTREL arrive --arrivals 600 --arrival-duration 15 --rate 2000 --deadline-ms 100 --client-cores 0

A hundred rankers run from the start. Each arrival makes a lookup a second, and is served once one is on time.

## The first try: dialling in turn, alone

A client dials every replica of its lane at once. With `experiments/connection-storms/dial-in-turn.patch` it dials one at a time while a router may serve it, and rests
after a slow handshake by the square of the delay. With no router it dials 32 at a time.

One run each, with TLS, on 24 shared cores of a machine that had other work. The large runs had further events after `arrive`.

| | `ae1529d` | Dialling in turn |
|---|---|---|
| 600 arrive at 60 x 3: running lookups within 100 ms | 39.1% | 79.8% |
| Arrivals served in 15 s | 79 | 113 |
| Connections accepted in 15 s | 238,427 | 82,046 |
| CPU seconds of clients; nodes; routers | 166; 169; 14 | 161; 168; 21 |
| Wrong answers | 0 | 0 |
| CPU seconds that the host withheld, in the 3 s before; in the 15 s | 9; 3 | 1; 1 |
| 2,500 arrive at 180 x 3: after 60 s | A killed router did not exit in time | `sheaf status` reached no controller or seed |

Both large runs ended there with no figures, since the next event could not be applied. The host had been withholding up to eight cores earlier that hour.

The guess was that a lane's dials are the storm. But with a third of the connections the cores were as full as before, and four arrivals in five were still not served.
The patch also delays dials that second opinions count on, and it has not been through the fault tests.

## What feeds a storm

A small storm shows the same: 300 arrive at 30 x 3 on 8 cores, beside 40 rankers that make 400 lookups a second.

    sheaf-bench fleet KESTREL arrive --shards 30 --arrivals 300 --arrival-duration 20 --rankers 40 --rate 400 --deadline-ms 100 --client-cores 0

A client needs about 22 connections there, and made 220. Over a third of the profile was libcrypto. So we printed every dial, with its purpose and the time to its greeting.

| Cause | Change | Test |
|---|---|---|
| Routers took 5 s to greet, so each client dialled every node. | Nodes are dialled in turn, first those that a call waits for. Each dial that a machine has taken and not greeted makes the gap six times as long. Two slow handshakes in a row earn a rest of up to 3 s. | `DialPace`, `ManyLinksTest` |
| The wide shards stayed wanted once the routers were back. | They get no turn while a router is usable. | `WideShardsThatAreWanted...` |
| A shard that was slow to greet counted as lost. The client dialled the next lane, and every seed. | It is not lost while a first dial is on its way. | `ANodeThatIsSlowToGreet...` |
| A dial was dropped after 5 s, just before its turn, and queued again. | One that is acknowledged gets 10 s. | `ADialThatAMachineHasTaken...` |
| A connection was replaced after a silent second. | Likewise. Further probes show whether it has since been cut off. | `AcknowledgingPeerTest` |
| Each poll for a view dialled five more servers, and a new client's the controllers too. | One more a second while those asked are only slow. One node stands in for the routers. | `...AsksOneMoreASecond`: 40 dials before, at most 9 now. `OneNodeStandsIn...` |
| If only one seed had answered within 200 ms, a new client asked all 18 for a second opinion. | It asks two more, and waits up to 2 s for a slow one. | `...WaitsForASlowSeed...` |
| At full size a router's queue outgrew its callers' patience. Almost no client was greeted for a minute. | Servers greet the newest first, one in each turn of the loop, and none that has hung up. | `CrowdTest` |

Each test of a cause was seen to fail without its change. Routers, clients with `path = "direct"` and clusters of up to 32 servers still dial at once.

## Figures

All runs used TLS and `kestrel` at a hundredth of its rows. **Other work shared the cores throughout**, with load averages from 20 to several hundred. No answer was wrong.
Each row is one run. The alternating series was cut short after one pair, the last two rows, so no change has a figure by itself.

| The small storm | Connections in 20 s | Served, of 300 | Running lookups within 100 ms | While all routers then restart |
|---|---|---|---|---|
| `b02800c0`, under `perf` | 66,823 | 221 | 97.9% | 56% of 6 s |
| In turn, if a client wants over 32 nodes | 35,334 | 300 | 88.2% | 84% of 8 s |
| The same, printing each dial | 26,739 | 300 | 99.94% | 74% of 8 s |
| The first six changes, printing | 10,574 | 300 | 99.99% | 72% of 10 s |
| All switched off | 86,679 | 37 | 88.1% | |
| **All eight** | **8,851** | **300, in 9.3 s** | **99.91%** | |

| 2,500 at 180 x 3 | Lookups a second from each | Cores that it got, of 24 | On time before they came | Served | Running lookups within 100 ms | Connections a second |
|---|---|---|---|---|---|---|
| The first six changes, printing | 1 | 17 | 43% | 22 in 60 s | 4.1% | 3,900 |
| All eight | 0.3 | 21 | 98% | 1,328 in 60 s | 11.1% | 4,800 |
| All eight | 0.3 | 18 | 0.2% | 684 in 100 s | 2.7% | 4,000 |

The aim was all 2,500 within 60 s, and 99%. The first and third runs were failing before anyone arrived. In the second the leader's zone was then killed, and restarted:
30% and 0.8% were on time.

**Failover without a crowd.** Four rankers at 60 x 3, on time in the 4 s after each event, alternately. The second run was void, with 70% on time before any event.

| | With the changes | Without | With | Without |
|---|---|---|---|---|
| All routers restart | 56% | 6% | 60% | 33% |
| The leader's zone is killed | 95.4% | 8% | 93.5% | 98.1% |
| It restarts | 61% | 9% | 59% | 51% |

So the loss of a zone may have become worse. These runs cannot tell. The read simulation has its own links, and does not model the pace.

**Other runs, all bad, on 8 crowded cores.** 830 arrivals at 60 x 3, with all but the change for seeds: 5 served and 2% on time, then 7 and 1% at 0.3 lookups a second.
The first offered about as much as its cores could serve with no storm. The second, and these two, had under 60% on time beforehand: the small storm with no change, 45 served and 16%;
and 33 arrivals at 60 x 3 with all eight, 9 served and 2%.

## What it costs

A client cannot tell a crowd from processors that are full for another reason. In that last run each client dialled one node a second, and its routers were slow too.
A hundred rankers that start together may likewise go through routers for seconds longer. That was not measured.

## Wrong guesses

- That a client which wants few nodes may dial them at once. A lane here is 15 nodes, and 300 of those are a storm. The exemption now goes by the cluster's size.
- That a server needs no pacing, since it accepts one caller in a turn. That holds until its queue is longer than its callers' patience, which the small storm hid.
- That a small storm predicts the large one. It had 37 arrivals for each core, and the large one has 104, with the same three routers.

## What to try next

- Repeat the large run on a quiet machine, and with the arrivals on cores of their own. A router greets on one thread, which competes with thousands of clients' threads.
- Let the limits keep growing. A client at its slowest still dials a node every 3 s, a source of views every second, and each router every 10 s. For 2,600 that is about the 4,000 a second that filled the cores.
- A [detour](leaving-slow-routers.md) still answers slowness with connections: 360 in place of 90. The running rankers had begun theirs before the first large storm.
- Greeting the newest first may hide a node's queue from the pace. Only routers were shown to need it.
- TLS resumption was not built. An arrival has no session to resume, and a restarted server would have lost its keys.

## "terminate called without an active exception"

It is in no run's log. We made each of a client's first eight thread starts fail in turn, under `sheaf lookup`, and then all from each of the first six on.
It gave `no_space` or an answer every time. Reading found no path in the library either.

The harness had two: `InParallel` and a run's own threads were destroyed unjoined if another could not start. Both now join. That either was the cause is not shown.
