# Connection storms

2027-01-09. Code: `bench/fleet.cc`. The problem is measured, and still open.

## The problem

When 2,500 clients connected at once to 180 x 3 on one machine, those already running lost every lookup, and the storm did not end. `sheaf-bench fleet` repeats it:

    sheaf-bench fleet KESTREL arrive --shards 180 --rate 2000 --deadline-ms 100 --client-cores 0
    sheaf-bench fleet KESTREL arrive --arrivals 600 --arrival-duration 15 --rate 2000 --deadline-ms 100 --client-cores 0

A hundred rankers run from the start. Each arrival makes a lookup a second, and is served once one is on time.

## What was tried: dialling in turn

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

## Why it was not taken

The guess was that a lane's dials are the storm. But with a third of the connections the cores were as full as before, and four arrivals in five were still not served.
The patch also delays dials that second opinions count on, and it has not been through the fault tests.

## What to try next

These come from reading the code. No profile was taken.

- `Directory::AskSeveral` asks five more servers at each poll once its calls are 200 ms old. With no view it polls every 50 ms, and asks the controllers too. Each is a handshake.
- Silent routers, and a detour, make a client want every replica of the wide shards. A lost shard makes it want the next lane.
- `Links` drops a dial after about 5 s, and `HedgedCaller` a silent connection after 1 s, even if the peer's machine has acknowledged everything. Both then dial again.
- Servers do not pace their handshakes, and a node makes them on the thread that sends its heartbeats.
- TLS sessions are not resumed.

`restart-routers`, `kill-zone` and `cut-zone` have not yet been run to their end.

## "terminate called without an active exception"

It is in neither large run's log. The harness's `InParallel` could cause it: if a thread could not start, the earlier ones were destroyed unjoined. They are now joined.
That this was the cause is not shown, and no path to it was found in the library.
