# Flights: one state machine for a lookup

2027-01-10. Code: `src/flight`, `src/driver`, `src/wire/transport.h`.

## The problem

[The first table](where-the-time-goes.md) has 0.2.0 at about five times its hardware's floor on one machine, and collapsing at a twentieth of the target rate on many.
Its read path had grown a rule for each bug. A healthy lookup passed 15 classes, and `engine` and `calls` had 239 constants. Hedges, failover, probes,
detours and second opinions each had timers of their own for one question: what do I lack, and whom do I ask next?

## The design

```
Driver (thread, sockets, clock) -> Dispatcher -> Admission -> Flight -> Call, Confirmer -> Contacts -> Transport
                                                                `-> Paths -> Dialling
```

Everything from `Dispatcher` to `Contacts` takes the time as an argument. So a simulation now runs the dialling, the boarding and the choice of whom to wake for.
Before, it stood in for those with code of its own. Replies only leave notes, and every decision follows in `Flight::Advance`, so nothing is re-entered.

## Choices

### A flight may carry several lookups

The first plan had one lookup in a flight, and left merging to the transport, which would pack a turn's calls to each server.
I counted before building it, and did not build it. A router at 25,000 requests/s gets 500,000 wide IDs a second over 24 shards.
One lookup to a flight makes about 14 calls of one or two IDs for each request: 350,000 calls a second, each with two headers, two checksums, a tag and a timer.
Merged in cycles of 2 ms, two routers make 24,000. A busy client with tiny lookups has the same sum.

So the rows of a flight are still a `Batch`, whose inner loops were tuned and are untouched. What merging costs is one loop over the riders in `Flight::Advance`.

### A reader is its own last router

Most of the old recovery existed because a call to a router can half fail. The answer was to plan the lookup again as direct calls, which needed a detour's state,
trials of the routers, and a rule for when starting again was worth the rows that it threw away.

Now a routed call's last resort is the reader itself. It answers the call as a router would, with a flight of its own, and hands the reply to the first flight.
That is `Flight::RelayToSelf`, 25 lines, and it shares the routers' code for both ends. The direct rows that have come are kept. A part from the reader
competes with the routers' parts by the same count. Doubt and a newer version come back in the reply's header, as from any router.
Routers were already the last resort of a call to a shard, so one rule now covers both directions. It costs one more copy of those rows, on the slow path only.

### Links are wanted, or needed

This pace collapsed in a real crowd, and [was replaced](pacing-dials.md).

A reader dials the nodes that it is likely to call, four at a time, every shard's first choice before any second. A crowd is thus paced by its own handshakes,
and the five constants that turned slow handshakes into rests are gone. Any other dial is for a call that has nowhere to go. A link that nobody wants closes after a minute without use,
which replaces the separate rules for old lanes, old plans, detours and fallbacks. A lane is no longer state: each flight takes the first lane of the reader's own order that is in reach, so readers come home by themselves.

### Each flight asks its own questions

The old second opinions were shared between a thread's batches, with a panel for each version and serial numbers to say which reply counted for whom.
Now a flight asks for itself, and the thread only remembers who lately knew no better. The price is that lookups which are in doubt during the same round trip each ask.

### A caller that blocks takes a seat

| Option | Why not |
|---|---|
| A driver, with links of its own, for each calling thread | Thousands of rankers with several threads each would multiply the connections, which are the fleet's first problem. |
| The caller waits on the loop's `epoll` set | Level-triggered events wake the loop's thread too, so it saves no wake-up. |
| The caller runs the loop until its lookup ends | It would run others' callbacks, or need a hand-over for every case of the slow path. |
| **It mutes all its links, and polls the one whose reply should come last** | Chosen |

The seat is only for the healthy case. When the flight's first timer fires, or anything else wakes the loop, the thread takes over and the caller sleeps as before.
So cancelling, closing, signals and cut-overs needed no new rule. An asynchronous caller already had two wake-ups a lookup, its own and the thread's. A blocking one had three, and now has two.

## On sockets: no faster yet, and worse near the peak

`kestrel` at 60 x 3 with TLS, on 24 cores of an otherwise idle Zen 3 machine: 9 for the rankers, 2 for the routers and the rest for the nodes. The variants took turns, three times.
No answer was wrong. *Old* and *flights* are one build, which also has [sealed records](sealed-records.md), the shorter gather and [cheaper upkeep](upkeep-below-lookups.md). `experiments/flights/kestrel.sh` makes the runs.

**Probes** of 3 s, with the pauses and 110 rankers, at `f4309187`. Each cell has the three runs' % on time, and then their median CPU for a request in us. 0.2.0's first round was void.

| Requests/s | 0.2.0 | Old | Flights |
|---|---|---|---|
| 6,000 | void, 99.89, 100; 2,264 | 99.99, 100, 99.99; 1,849 | 99.47, 99.84, 99.85; 1,774 |
| 8,000 | void, 99.10, 93.5; 2,396 | 99.98, 99.99, 99.99; 1,767 | 99.75, 99.76, 99.84; 1,665 |
| 10,000 | void, 84.4, 89.8; 2,145 | 99.79, 99.87, 99.19; 1,625 | 99.80, 99.72, 99.72; 1,760 |
| 12,000 | void, 48.7, 65.7 | 99.46, 99.45, 98.58; 1,612 | 85.5, 90.9, 86.9; 1,669 |
| 14,000 | void, 30.2, 46.0 | 63.8, 70.3, 91.0 | 72.2, 75.5, 75.2 |

**Full runs** at 10,000 requests/s, with all the trouble and 100 rankers, at `d0894471` and on new data.

| | Passed | On time, % | The worst cut-over, % | CPU, us | Refused | Hedges, % of calls |
|---|---|---|---|---|---|---|
| 0.2.0, stopped early | 0 of 3 | 86.8, 78.8, 92.6 | | 2,127, 2,203, 2,114 | 600, 0, 50 | 0.9 to 1.5 |
| Old | 1 of 3 | 99.34, 99.72, 99.10 | 97.7, 99.3, 94.1 | 1,753, 1,716, 1,745 | 0, 0, 279 | 0.4 to 0.5 |
| Flights | 0 of 3 | 96.96, 97.45, 97.65 | 93.6, 92.6, 90.7 | 1,770, 1,782, 1,779 | 10,505, 8,164, 8,354 | 0.1 |

Flights over [datagrams](datagram-transport.md), in probes of that build with loopback's large datagrams, had 97.5, 99.8 and 99.99% at 8,000/s, for 1,909 to 2,162 us. At 10,000/s they had 81 to 87%.

- **I expected the plainer path to save about 100 us, and no saving shows.** Runs of one variant differ by more than that. The rankers' part is 605 to 619 us, against the old path's 602 to 616.
  Both paths have the same inner loops, system calls and wake-ups for an asynchronous caller, and the benchmark has no blocking one. The seat is untimed.
- **Flights lose 0.2% at low load in the first table.** That is about what the routers' pauses would cost with no hedge. A muted client reads no direct reply until it wakes, so it did not know that half had answered,
  and set its timer for twice the delay. It now wakes at the earlier time while it awaits a router. No run isolates that fix.
  The second table's build did so for calls to nodes too, and the simulation's direct path then missed its p99.9 with gusts and lost packets. So a straggling node is still found late by a muted client, and that target has little margin.
- **Flights refuse lookups that the old path answers.** Refusals are over half of their misses in the full runs, and they hedge a fifth as often. [The rules for overload](overload-rules.md) were chosen in simulation.
  My guess, untested, is that a wait for a shared processor passes for a standing queue, and that a share below one then forbids the hedges that would have helped.
  [That was a quarter of it at first, and is most of what is left](holding-back-while-it-helps.md).
- **The nodes take over half of the CPU,** and the routers' cost is mostly for each cycle: 1.2 to 1.4 cores at 6,000/s, and 1.5 to 1.7 at 12,000. With one core for both routers, neither path carried 10,000/s on a busy Zen 5 machine. Those runs decided nothing else.

The new path has about 4,600 lines as first landed, against the old one's 5,200, so the aim of two thirds is missed. Its constants are in `flight/tuning.h`.

## What the old tests showed

The first draft passed 191 of the routers' 193 tests on sockets. That said less than it seemed to. The old runner's scripted cases, ported to the dispatcher, then failed 12 of 151.
Reading them had already shown two more gaps.

| My wrong guess | What was needed |
|---|---|
| A router that lacked a shard can be trusted again after 10 s. | A very quiet client then loses every lookup, since finding out takes a whole deadline. It stays suspect until routers have given 16 whole replies. |
| Any refusal for want of a version is reason to go round the routers. | All routers can lag for a moment at a cut-over, and the whole fleet would dial the wide shards. It counts after 750 ms. |
| A call for no rows can wait a quarter of the deadline before another server is asked. | A wholly cached lookup must be hedged like any other. |
| A server is new only while it is being dialled. | It is new until its first reply. Otherwise a short lookup is marked in doubt though a server with a lease was about to answer. |
| A thread's load is its bytes in flight. | A lookup that had stepped aside counted for nothing, so its blocked callback drew further lookups to that thread. This failed only on a loaded machine. |
| A fixed amount for running callbacks mends that. | A thread that was held up then tied with one that was about to finish. Callbacks count by how long they have run. |
| Two sitters can share the descriptor that unseats them. | The second can read the first one's wake-up. Found by reading; the seat stays taken until the first has left. |

### Tests that named a mechanism which is gone

| Old test | Now |
|---|---|
| Woken lookups go through the queue again; seventy of the largest start together | The bytes in flight stay within the limit, and a small lookup passes large ones |
| The next lookup takes a detour, for a while | The next lookup is answered in time, at 12 ms, 100 ms and 3 s |
| Lookups share a second opinion | An opinion counts only for the flight that asked |
| A lane that was left keeps its links; stays grow longer; wide shards are fallbacks; rations | Which links are open, and when they close, in `paths_test.cc` |
| A stepped-aside lookup's callback is load | `Routers.AClientPassesOverAThreadThatIsHeldUp`, on sockets |
| A routed lookup leaves its room if the client itself finds a shard silent | Not kept. It was the narrow half of a known gap, whose test stays. |

## The switch

Flights became the only path, and `src/calls` and the old engine were deleted. Their tests can be read at `71719c02`.
The C++ tests on sockets and both simulations passed at once. That said little, as the table shows.

### What the remaining tests found

The tests of `HedgedCaller`, `Links`, `Throttle` and `LookupQueue` now drive a whole `Dispatcher`, or `Admission`. The Python suite had never run on flights.

| Found by | Fault | Mended |
|---|---|---|
| Python | A host whose heap was full aborted when a dial failed. `std::error_category::message` allocates inside libstdc++, beyond the reserve's reach. The old code had the same line, where the test never reached it. | `strerror_r` |
| Python | A client kept to one router. Simulations of thousands of readers could not show that, but a few busy ones could all load the same router, and a large lookup used only one. | The nearest three that are usable take turns, by call. My first fix rotated the first three, dead or not, and still failed. |
| Python | A cached lookup's timing named the server that answered, not the paused one, and its hedge counted as a call. | |
| Ported | A host that was short of descriptors lost them again after 2 s, where 0.2.0 left it room for ten minutes. The dropped test of that known issue had hidden a worse one. | `MostLinksAheadOfNeed` |
| Ported | A hurried lookup waited for company as long as the patient one ahead of it. | |
| Ported | A silent server was probed once, so a cut that began during its pause was noticed only after 10 s. | Once a second |
| Ported | A lookup that a jammed server kept from leaving failed without naming that server. | |
| Ported | The window refused a quarter to a half of the lookups on slow or bursty networks, where the old throttle refused none. One large call put off the hedges of small ones. A quiet client ran out of hedges. | [The rules](overload-rules.md) changed. |
| Outside case | A cached lookup with a minute's deadline failed 1.5 s into a cut: 50 of 72 did. Calls outwaited a cut, and questions did not. | None fails. |
| Outside case | A caller at twice its limit had 81 of 1,500 lookups answered, where the limit allows 750. Flights had dropped the pause of 200 ms after such a refusal, since servers enforce the limit anyway. But each shard then admits the calls of different lookups. | The pause is back, and 712 were. |
| Reading the old tests | Short of descriptors, a reader closed a link whose reply was still arriving. | `Transport::LastArrival` |
| `any_order_test`, in its first hundred seeds | Short of descriptors, a call could choose a silent server, have that link closed to make room for a dial, and then send on it: a crash. No simulation limits descriptors. | |
| Using whole lanes | The lookup that was under way when its lane was lost waited out its deadline, as in 0.2.0. | With no router to turn to, it starts again in another lane. |
| Seed 2764 | One replica lacked the rows and the others were silent. The router did not call that silence, so clients took it for overload. | |
| Seed 1319 | Three of four routers turned out to be in doubt. That is reason to dial the fourth, but `Dialling` looked only at its next tick, and the flight gave up first. | A flight in doubt has it look at once. |

### The eight cases of [the review](changes-reviewed-for-0.3.0.md#the-port-to-flights)

| Old bound | Now |
|---|---|
| A lookup that awaits a silent shard leaves its room in 10, 10 and 100 ms | Met again. A flight's first timer is at most 10 ms away. |
| A peer's last word stays in the metrics for ten minutes | The old test is back, and passed as it was. |
| The known gap after ten minutes short of descriptors | Back, with the fix above. |
| A client is rationed by what the whole process holds | Tested again, for other readers' links and other threads' files. It held. |
| After a router that is behind, the next lookup is not routed | It is routed, but hedged for free: a lookup of 12 ms is answered within 8 though the router holds it. |
| Eight lone lookups wake their thread once each | Still four. A third lookup in flight now waits for company, so eight lone flights are rare. |
| After the routers' parts, no wait for a shard that the client has lost too | Not met for a shard that was lost only just now: a partial lookup then waits as a direct one would, for half of its time. That bound is tested. |
| Any `deadline_exceeded` from all routers sends a lookup to the nodes | Not met, on purpose. An overloaded router says the same, and a fleet that then dialled the nodes would make it worse. A router of 0.2.0 already gives the reason, unless none of its shards answered. |

Two more rules of the old tests are gone. Readers no longer leave a crowded replica one by one: each call draws among the replicas, which `QueuesTest` holds instead.
And a thread's limit on bytes no longer adapts, so twice the capacity is now tested through the whole dispatcher.

### What was not shown, and the size

The outside cases that read most ran on the first build of the switch: 289 of the 457, of which 282 passed. Two failures are in the table. Two did not recur and were not traced, two need programs of levels 2 or 3, and one expects a range index to be taken, which is now refused on purpose.
The rest, mostly on publishing and operations, did not run for lack of processors.
The outside checker passed one run of 110 s with split plans, and caught each of the five bugs that are now planted in `src/flight` in its first run.

| Without tests | Lines | Named constants |
|---|---|---|
| The old `engine` and `calls`, just before they went | 5,921 | 144 |
| `flight`, `driver` and `engine` now | about 6,100 | 112 |
| The aim | about 3,500 | 60 |

The aim is missed. The 239 constants of 0.2.0 included those of views and caches, which have since moved to `view` and `hot`, so the true fall is from 144.
The new figure includes whole lanes, paced dials and the reports of latency, which the old path lacked. But the main reason is in the first table:
the rules that flights had dropped as needless were mostly there for a case that some test still held, and have come back. No rule was tried without, one at a time, which is the way to find those that can go.
