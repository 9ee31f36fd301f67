# Defences near the peak

2027-01-10. Code: `src/flight/{pacing,contacts,call}.cc`, `hedging.h`, `src/model/governor.cc`. The switches are `experiments/holding-back/near-the-peak-*.patch`.

## The problem

Just below the peak, [servers' shares refused three times as many lookups as would have been late](holding-back-while-it-helps.md#servers-shares-still-cost-more-than-they-save).
Probes also had a cliff: from 11,000 to 12,000 requests/s, the CPU of a request rose by a quarter.

**Every defence took a queue of a few milliseconds for trouble, and each then made more work or more misses.** A publish causes such queues on shared cores, and lookups still get through them in time.

Figures on sockets are of `kestrel` at 60 x 3 with TLS, on 24 Zen 3 cores, of which rankers had 9 and routers 2. There were three sittings, each on a fresh machine, so compare only within a table.
No run was void, and no answer was wrong. **There is one run of each**, unless it says otherwise.

## What cost the most

The first sitting. Full runs at 9,000 requests/s, in this order:

| | % on time | The worst cut-over | Refused | CPU, us |
|---|---|---|---|---|
| As it was, with 92 detours | 97.51 | 95.8 | 5,815 | 2,124 |
| Nothing held back, and no detours | 97.39 | 88.1 | 0 | 2,048 |
| And no spreading over replicas | 99.56 | 97.8 | 0 | 1,834 |
| Later shares, later detours, and no spreading for a queue | 99.49 | 98.9 | 0 | 1,850 |

| Probes of 2 s with nothing held back: % on time, and CPU in us | 11,000 | 12,000 | 13,000 | 14,000 |
|---|---|---|---|---|
| With spreading | 99.99, 1,564 | 87.2, 1,863 | 67.3, 1,741 | 52.3, 1,647 |
| Without | 100, 1,559 | 99.93, 1,569 | 90.1, 1,591 | 86.4, 1,559 |

So I was wrong to suspect refusals first. A node with a queue of 2 ms for 30 ms said that it was crowded, and its readers then spread over three replicas for 5 s.
That woke three times as many threads on the same cores, which kept the queues. **The rule is deleted.** It had gained 7 points in a simulated spike, and nothing on sockets.

A node that works a third of the time was crowded too, and at the peak the dense shards' nodes do. In the second sitting, four probes from 12,500 to 14,500 had 77 to 87% on time with that rule,
and 87 to 99.5% with a limit of 60%. A limit of a half let the simulated fleet with full links gather again, and collapse. So the third stays, less the thread's wait for a core.

## Shares

**No node can tell a publish from an overload.** These count the times that a node's mean wait stood above a part of the deadline, for at least 80; 160; 320 ms:

| | 15% | 30% | 50% |
|---|---|---|---|
| A full run that had 99.56% on time | 42; 8; 2 | 8; 0; 0 | 1; 0; 0 |
| 6 s at 20,000 requests/s, of which 30% were on time | 289; 111; 49 | 154; 32; 4 | 5; 0; 0 |

A late lookup has waited in several places, and in none for long. Shares that began at 60% never began, and the spike kept 4,850 a second, where it had kept 8,870.
With no shares it kept 5,990, so the windows as they are do not give the plateau. No router's share fell in any of these runs.

The reader does know whether its lookups are late. So servers say how much to send, and **a reader heeds them only while it is losing lookups**: once it has lost 150 ms' worth beyond a tenth.
A run with so many misses has as good as failed. Its own refusals count as lost, so it goes on heeding a deep share, and stops heeding a shallow one.
A reader of three lookups a second cannot tell: 2,500 of them kept 58% of the capacity in the simulation, where 80 is required. So a gap of over 100 ms counts as lost too, and such readers always heed.

Full runs at 9,000 in the third sitting then refused 14 lookups and none.

### The plateau

On time a second in probes of 3 s, onset included, which took turns on one cluster. The highest passing probe was about 12,000.

| Offered | 15,000 | 17,000 | 26,000 | 50,000 | Answered too late, at 26,000 |
|---|---|---|---|---|---|
| **Nodes aim at a wait of 15% of the deadline** | 10,860 | 11,110 | 10,430 | 7,310 | 6,273 |
| At 10% | 12,160 | 12,140 | 11,720 | 9,500 | 1,894 |
| 15%, and losses open a window if any share has fallen | 11,400 | 12,000 | 11,130 | 7,600 | 4,008 |
| 10%, and that window | 11,490 | 12,770 | 11,760 | 9,760 | 3,830 |
| 15%, and that window in place of the shares | 12,740 | 13,530 | 11,750 | 1,980 | 5,285 |

- I chose 10%, and took it back. These runs came before the nodes' common beat, on which those of one core all wake together and wait for each other. Simulated shared cores then never get below that aim,
  so the share does not rise: at twice the peak they kept 76 to 90% of it, in three seeds. In two shorter runs, 12% kept 81 and 90, and 15% kept 93 in both.
- A window that losses open is as good as any share up to twice the peak, and no use at four times. For 2,500 simulated rankers it keeps nothing. **So shares stay.**
- Beside shares it adds little, and simulated recovery took 0.5 to 0.9 s, not 0.1 to 0.9. Opened by losses alone, it failed 11 scripted cases, such as a slow and uneven network.
- Refusing a lookup that has less time left than a typical one takes changed nothing at 26,000: 7,761 were answered late, beside 7,255 and 7,704. Only a shorter queue cut the late answers.

## Detours

Two replies that spent a third of the time in a router made a detour, so short cores drew 30 more calls and their handshakes. Now every reply must spend half of it there, with no break, for 0.3 to 0.9 s.
Just after a detour, two still suffice. Full runs made none, and probes beyond the peak up to 12, where a run had made 92, and a spike 156. The old engine's return from a detour when nodes queue was not built: the simulated cases pass without it.

## Hedges

The simulated fleets with full links or a hot shard collapsed in some seeds, so that any change to a reader could fail their checks. A queue rose by chance, and every reader spent its savings on hedges at once.
% on time at 95% of the peak:

| | Full links | A hot shard |
|---|---|---|
| As it was | | 95.1 to 96.2, of 6 seeds |
| No hedge to a server whose own queue would take half of what is left | 64 to 70, of 4 seeds | 97.5 to 98.8, of 6 |
| And among crowded replicas, none before half of the time | 14 of 16 seeds had 100, and two 79 | 13 of 16 had 100, and the worst 97.4 |
| **Or before two thirds** | All 16 had 100, and so had 24 more at 97% of the peak | 14 of 16 had 100, and the worst 97.4 |

The first figure for full links is with the nodes' common beat, and the first two for the hot shard are without it. At 60% of the peak, with pauses or without a zone, every seed kept 99.5% or more.
The hot shard's misses are in the first 100 ms, when it suddenly costs four times as much.

Leaving a server that is cut off cost no hedge, even for one that is cut off too. So a cluster that was all in doubt had no budget at all. With one, its worst three of six seeds went from 98.5, 98.5 and 99.2% on time
to 98.5, 99.6 and 99.95.

These gained nothing that showed: learning a server's usual time from calls that were outrun, trusting a crowded server for longer, and hedging only to trusted ones.
On sockets, six probes each from 12,000 to 13,000 showed no gain from hedging no call before half of its time, or from not avoiding late replicas. The probes differed by up to 15 points among themselves.
[Passing over replicas that straggle again](whole-lanes-on-separate-machines.md) does not undo the gathering. A full run at 9,000 had 99.90% on time with it and passed, and 99.63% without.

## The lookups that ended `unavailable`

Up to three in a full run. Every router had stalled, so the hedge went to the shards, and the reader had yet to dial one of them. It then gave that as the cause, though it was still waiting for a router.
The same followed a router's wait for a silent shard. They were misses in any case, and in scripted tests now end as `deadline_exceeded`.

## The simulated case

In `ChoresTest`, a shard machine gives half of its time to other work for 200 ms, twice a second. At 80; 90% of the peak, the rules as they were had 96.8; 91.0% on time, and refused 3.0; 7.8%.
With the first of these changes it was 99.98; 99.2%, with none refused, and the nodes spent 7% less.

## Left open

- **The plateau misses its targets on sockets:** 87% of the peak at twice, and 61% at four times, in the one probe each above. The rankers' own cores are then full, and no server sees that.
  A node could aim at a wait beyond its usual one, which would allow the shorter queue.
- Just above the peak, the least of many noisy shares refuses more than it need.
- A hedge past stalled routers still makes a ranker dial the wide shards' other replicas: about 1,000 dials in a full run.
- The simulated check of direct calls with lost packets passes by a small margin: 5 of 38 other seeds miss its p99.9, and 2 of 8 did before. All the live replicas of a shard have then lost a packet to one reader,
  which waits 200 ms for TCP and has no router. Each time costs about ten lookups, and the check allows twenty.
- The finished rules have not run on sockets. Every figure here from sockets is from before the common beat, the later hedges among crowded replicas, and the mended cause.
- Simulated recovery from four times the peak has little margin: 0.7 to 1.0 s in five seeds each, with full links and with quieter rankers, where the check allows 1.
