# Holding back only while it helps

2027-01-10. Code: `src/flight/{pacing,contacts,call,paths}.cc`, `hedging.h`. The switches are in `experiments/holding-back`.
This revises the window and the hedges of [overload-rules](overload-rules.md).

## The problem

On sockets, [flights refused lookups that the old path answered](flights.md#on-sockets-no-faster-yet-and-worse-near-the-peak), and hedged a fifth as often. I had guessed that servers' shares were to blame.
Counters in a full run of `kestrel` said otherwise. It was at 12,000 requests/s on 24 Zen 5 cores, and void: the host withheld 1.9 cores. 87.3% were on time.

| Refused by the reader's window | By a server's share | Hedges denied while holding back | Denied as too late | Sent |
|---|---|---|---|---|
| 36,773 | 10,782 | 25,736 | 27,059 | 21,235 |

On a still busier host, probes answered about 5,000 lookups a second at every rate from 14,000 to 26,000, with half of the cores idle. They had no counters, so the cause is unknown.
Both routers' cores were full, and a router's cycle costs the same however little it carries.

## Judging servers by arrival

A ranker sleeps until its router answers, and reads the nodes' replies then. So every node seemed as slow as the router, and its hedge was due when there was no time left for it.
A reply is now dated by the kernel. That also stops a ranker from blaming its routers for its own wait for a core.

Probes of 2 s at 14,000 requests/s took turns on one cluster, with the window as it stood after its first change below. **All but one were void**, with 0.3 to 1.2 cores withheld.

| | % on time | Hedges denied as too late | CPU, us |
|---|---|---|---|
| Dated when read | 98.1; 77.2; 94.4; 96.0 | 1,097 to 3,335 | 1,299 to 1,430 |
| **Dated on arrival** | 91.8; 98.7; 99.6; 98.8 | 52 to 959 | 1,308 to 1,435 |
| And hedged at a fixed 5 ms | 89.0; 99.3; 98.1; 99.4 | 14 to 935 | 1,292 to 1,402 |
| At a fixed 6.5 ms | 98.5; 99.5; 98.2; 99.0 | 4 to 102 | 1,278 to 1,357 |
| On arrival, and nodes on a beat of 2 ms | 98.7; 90.0; 96.3; 99.8 | 28 to 550 | 1,203 to 1,339 |

The fixed times are no better beyond the noise, and suit only one deadline. The longer beat saves about 7% of the CPU. It was not kept, since it delays every lookup at low load. A beat that follows the wait for a core is untried.

## The window

It began after 100 ms of slow lookups, and lasted while any was slow. A noisy host therefore kept it for good. **A refusal is a sure miss, so it pays only if it saves more than one other.**
More load than a cluster can take makes *every* lookup late, and each later than the last. Only that now opens a window.

The hard part is ending it. Under control, an overloaded link gives some slow lookups and some prompt ones, and so does a noisy host.
Simulated goodput on full links, in % of the peak, at twice; four times the peak, with one seed:

| | |
|---|---|
| As it was | 101; 94 |
| It opens only when all are late, and is lifted on trial after 2 s, then 8 | 85; 70 |
| And it opens narrow, by Little's law, and a failed trial is noticed sooner | 95; 79 |
| No trials. It outlasts a term only while it refuses lookups and a third of the flights are prompt. | 103; 104 |
| **The same, with slower growth below one, and a wide window halved as it opens** | 96; 101 |

Each trial cost half a second of all lookups. The fourth row swung with rankers of 25 lookups/s: five seeds kept 69 to 82% of the capacity.
Growth of a quarter of that pace kept 80 to 97%, and of a sixth 92 to 108%. It is a fifth, since the slower it is, the longer that recovery takes.

The scripted cases of the old throttle were the other judge. The window had refused 719 of 3,000 lookups in bursts of a third of a second, and 538 of 1,000 for good on a slow and uneven network. Both are now none.

**These constants have little margin.** Of the last four settings tried, one failed a simulated check at 89.7% against 90. Recovery takes up to 1.0 s, where the check allows 1.

One unit test is weaker by design: constant lateness now opens a window after 400 ms, as in 0.2.0, so `PacingTest` misses for 450 ms where it did for 150. Lateness that grows opens one sooner, which the simulated spikes hold it to.

## Smaller changes

| Change | By itself |
|---|---|
| A stalled router ranks below one that lacked rows a while ago | Through routers, with 0.1% of packets lost: 3 of 8 simulated seeds missed the p99.9, by up to 99.34% on time. Then none did. |
| A hedge is never put off beyond the last moment at which it can be answered | The same case, earlier: 4 of 8 seeds, then 2. That is within chance. |
| A late router's turns are shared among the others, and do not all fall on the next | No gain showed there. I had guessed that this was the cause. |
| A node with a standing queue says that it is crowded, before it asks for a share | Simulated, on shared cores: 99; 98% became 106; 107. On sockets at 15,000 requests/s nothing showed. |
| A rare hedge that wins is given back; a server's usual time allows for a call's size | Only the ported scripted cases show these. |
| A patient lookup is hedged after 13 ms, not 20 | A test's stalls of 20 ms had drawn no hedge at all. |

## Wrong guesses

- Ranking stalled *nodes* lower too took full links at four times the peak from 101% to between 31 and 75. I first blamed the window, and searched 24 of its settings in vain.
- Growth that quickens while nothing is cut shortened recovery to 0.4 s, but lost the checks with a deadline of 1 s.
- Timing a hedge's late reply from the start of its flight made a slow network look like a growing queue.
- Refusals that came at once opened a window for lookups with 3 s to spare (partition seeds 111 and 1286).

## Left open

- With the host quiet, 20 of 20 probes passed at 15,000 requests/s, with any of these switches. At 30,000, probes of 2 s kept 12,300 to 18,400 a second, onset included, with the rankers' cores full. Both had the fourth row's window.
- A share still falls when a router's fixed cost fills its core, where refusing cannot help.
- Once a window is open, a host on which a quarter of the flights stay slow can keep it open.

## Servers' shares still cost more than they save

The finished code [lost to the old path in full runs](where-the-time-goes-in-flights.md). The worst made 16.5 calls a request, not 11, so I suspected detours. These are full runs of `e57ae031` with `full-runs.patch`,
at 14,000 requests/s on 24 Zen 5 cores, 10 of them the rankers'. **There is one of each**, in this order, on the same data. None was void or had a wrong answer, and all failed the gate.

| | % on time | The worst cut-over | Refused by shares; by windows | CPU, us |
|---|---|---|---|---|
| As it is, with 371 detours | 93.64 | 88.6 | 42,053; 705 | 1,347 |
| No detours | 95.82 | 87.7 | 30,586; 211 | 1,213 |
| No detours, and nothing held back | 98.60 | 94.5 | None | 1,302 |

So the window is mended, and my first guess was right after all about the rest: shares refuse about three times as many lookups as would have been late. They need the same test, that holding back must save more than it costs.
Detours may add to it. The old path left routers that carried only sparse tables only once most lookups failed, and came back if the nodes had queues. Flights leave after two slow replies.
[Both were mended, but spreading cost more than either](defences-near-the-peak.md).
