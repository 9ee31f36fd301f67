# Tuning flights: one beat, no needless spreading, and little else

2027-01-10. Code: `src/base/beat.h`, `src/net/wake_moderator.h`, `src/flight/admission.cc`, `src/model/load_meter.h`. The switches and tools are in `experiments/tuning`.

**Near the peak on Zen 5, a common beat saves about 60 us of a request's 1,150, and not spreading over replicas about 70. The other changes gave too little.**
What is left is mostly the kernel's cost of eleven cold calls.

## The problem

The rate is bound by CPU. At 20,000 requests/s on shared cores, all 24 were 97% busy, and a request cost 1,180 us. So the aim of three times Valkey needs about half the CPU, and no scheduling can stand in for that.

## Method

`kestrel` at 60 x 3 with TLS, a ranker for each 100 requests/s, on 24 Zen 5 cores: 10 for rankers, 2 for routers and 12 for nodes, unless a row differs. Probes had the pauses, and nothing was held back.
The other eight cores were compiling throughout, and **one build's cost moved between 960 and 1,290 us within minutes.** So variants took turns of 0.15 s inside one probe, and small switches were all drawn afresh every 60 ms. No answer was wrong.

A profile at 16,000 requests/s, before any change, in us a request:

| | Rankers: sending | Rankers: receiving | Nodes | Routers | Upkeep | All |
|---|---|---|---|---|---|---|
| Kernel | 143 | 114 | 272 | 57 | 36 | 622 |
| Cipher | 7 | 48 | 47 | 2 | 1 | 104 |
| The gather | | | 156 | | | 156 |
| Other user code | 87 | 121 | 121 | 21 | 42 | 393 |

Of the other user code, about 65 us touches each ID or byte. In the rest no function takes over 8 us, and those that lead do next to nothing: they are the first to touch some object.
A dependent load that misses takes 180 ns here, and independent ones 10 ns each. Bandwidth is ample, at 275 GB/s for 24 cores, where lookups use about 40.

## Each change by itself

| Change | Rate | CPU, us | Mean latency, ms | Kept |
|---|---|---|---|---|
| Nodes rest for 2 ms, not 1 | 16,000; 20,000 twice | -48 ± 22; -5 ± 9; -15 ± 12 | -0.2 | |
| They rest until the next multiple of 2 ms | 17,000; 20,000 twice | -27 ± 14; -26 ± 7; -55 ± 8 | +0.4 | **Yes** |
| On top of that, routers depart at those moments | 17,000 twice | -33 ± 20; -32 ± 18 | 0; -0.6 | **Yes** |
| Or 0.8 ms before them | 17,000 | -6 ± 20 | -0.1 | |
| Wide shards' nodes rest on the beat too | 17,000 | -9 ± 20 | +1.0 | |
| A beat of 3 ms for all, against one of 2 | 17,000 | -19 ± 20 | +1.9 | |
| Routers depart every 4 ms | 19,000 | -28 ± 17 | +1.1 | |
| **Rankers never spread over replicas** | 19,000, four layouts of cores | **-69 ± 8; -86 ± 8; -50 ± 13; -58 ± 9** | | **In another form** |
| Serving threads in `SCHED_BATCH` | 14,000 | -28 ± 4 | -0.2 | |
| Muted connections raise `SO_RCVLOWAT`, so that a reply touches no wait queue | 14,000 | -10 ± 4 | | |
| `recv`, with no time of arrival (a bound) | 14,000 | -9 ± 4 | | |
| Nodes poll edge-triggered | 14,000 | -7 ± 4 | | |
| Routers do not count hot IDs (a bound) | 19,000 | -15 ± 11 | -0.3 | |
| A ranker fetches its peers' state ahead: before the replies; before the calls | 14,000 | 0 ± 4; -2 ± 4 | | |
| A buffer's pages are fetched as it is taken | 14,000 | +4 ± 4 | | |
| Reno in place of BBR | 14,000 | +1 ± 4 | | |
| A switch that does nothing | 14,000 | +2 ± 4 | | |
| The whole heap on huge pages | 16,000, one profile each | About -45, by user over kernel time | | |

`SCHED_BATCH` would make a node wait behind its own loaders, and behind any other program. The two socket options gain 1% each, and each needs a second state for a connection.
Huge pages need an allocator of our own, in a library that uses its host's.

### The beat

[It had lost before](one-beat.md), when a longer rest made small lookups wait. Now the caller decides. A flight with a routed call offers its nodes the time of a router's cycle, since it waits that long anyway. Other flights offer what they did.
A period is rounded to 2 ms or a half, quarter and so on of that, so that threads with slightly different callers still meet.

Only processes on one machine share a beat. Elsewhere the gain is that of the longer rest, and simulated machines each have their own phase.
A rest of 2 ms looked like a queue to the node's own governor, which now counts a wait only from the rest's end.

### Spreading

Rankers gather on one replica so that a node answers many calls each time that it wakes. They left it for 5 s if it had a standing queue, or had worked for a third of 25 ms.
But 30 nodes on 12 full cores each work for 40%. So both rules fired exactly at the peak, and added 7% to the load. At 19,000 requests/s, 40 to 75% of calls were spread.

[The first rule is gone](holding-back-while-it-helps.md). The second is right for a node with its own processors, where [it cuts the tail](few-large-nodes.md). So a thread's wait for a core now counts against its work.
With both changes, no node said that it was crowded at 19,000, and the switch that forbids spreading gained 23 ± 14 us.

### Stragglers spread readers too

[Passing over a replica that straggles again](whole-lanes-on-separate-machines.md) landed meanwhile. On shared cores every node straggles in a stumble, and the rule remembers that for seconds.
In two of three probes at 17,000 to 18,000 requests/s, 34 to 52% of calls then left the first replica, and nodes took 585 us, not 450. A straggle now counts only if the node has reported no queue.
In two more probes the rule moved no call. **The large runs on separate machines came before this**, and I do not know what it costs there.

### On Zen 3

In turns at 11,500 requests/s, the old rests and cycles cost 55 ± 18 us more than the beat, of 1,765. The beat added 0.4 ms, and as many lookups were late. That one probe was void, with 1.4 cores withheld.
[Full runs](where-the-time-goes-after-tuning.md) have all the changes together.

## Fewer calls, again

[This had broken even twice](cheaper-calls-by-plan.md), when TLS and routers were dearer. These are separate probes at 17,000 requests/s, in this order, with the nodes' beat.

| Plan; cores | Calls, with the routers' | CPU: all = rankers, nodes, routers | % on time | Cores withheld |
|---|---|---|---|---|
| Lanes of 3, and ten more tables routed; 8, 11, 5 | 8.4 | 1,187 = 400, 509, 279 | 87.6 | 1.3: void |
| **Lanes of 10; 10, 12, 2** | 12.7 | 1,069 = 476, 501, 100 | 99.0 | 0.1 |
| All routed; 6, 9, 9 | 9.0 | 1,308 = 284, 521, 519 | 16.8 | 1.2: void |
| Lanes of 3 again | 8.8 | 943 = 306, 395, 246 | 99.4 | 0 |

The last row may be a gain of a tenth, but the host's speed moved by more. It makes routers carry 38% of all rows, which a planner that does not know their cores cannot choose.
Each further router makes its own 33 calls a cycle, so seven calls saved in the ranker are four in all.

## Wrong guesses

- **That fetching ahead would hide the first touches,** for about 30 us. A prefetch that misses the TLB waits as a load does, and nearly every object is on its own page.
- That cores were short of memory bandwidth, or were hyperthreads. They are neither.
- That a beat on the grid saved 345 us. `/proc/stat` samples at the kernel's tick, which such work avoids. The tool now reads each core's idle time.
- That Reno saved 200 us, from two probes a minute apart. That was the host.
- That a third router would relieve two. At 19,000 requests/s each of three was 92% busy, since most of its work is the cycle's 30 calls and the wake-ups that they cause.

## What stands in the way

- **The calls.** Rankers and nodes with nothing but `src/net` in them [take 910 to 1,070 us on Zen 3](quicker-ciphers.md#each-change-by-itself) for these eleven calls, and the whole product about 1,620. Three times Valkey allows about 950 there.
  [Datagrams](datagrams-measured.md) saved under 4%, and lanes cannot be narrower than 10 within twice the even share of rows.
- **The gather** takes 120 to 160 us, and [no layout that survives deltas beat it](rows-stay-packed.md#what-stands-in-the-way). I did not try again.
