# One beat for routers and nodes

2027-01-09. [The beat was built later](tuning-flights.md#the-beat). **Then only the first change below was in the product:** routers call the same replica of a sparse shard. The switches, the tool that fits their effects and the candidate are in `experiments/servers-cost`.

## The problem

A `kestrel` lookup at 60 x 3 cost 975 us on Zen 5 at 19,000 requests/s: 439 in the ranker, 83 in routers and 453 in nodes. The gather took 144, mostly waiting
for prefetches, and the rest of the profile was flat. Routers and wide shards took 154 us for 20 of a lookup's 4,000 IDs, because each call woke a cold process.

## Each change by itself

All switches were drawn afresh every 50 ms of one probe, and their effects fitted to the differences between neighbouring turns.
Zen 3, 24 cores, plain text, 11,000 requests/s, **one probe of 30 s**, on data used for tuning. A lookup cost 1,556 us, and woke nodes 4.6 times.
Standard errors are 9 to 13 us.

| Change | Wakes | CPU, us | Mean latency, ms |
|---|---|---|---|
| Both routers call the same replica | -0.38 | -55 | -0.16 |
| That, and their cycles end on one beat of 2 ms | -0.82 | **-80** | -0.27 |
| A router's cycle of 4 ms | -1.33 | -109 | +0.66 |
| Nodes rest on a beat of 1 ms | +0.30 | -13 | +0.09 |
| They rest for 2 ms | -0.90 | -34 | -0.03 |
| They rest on a beat of 2 ms | -0.80 | **-49** | +0.07 |
| Serving threads in `SCHED_BATCH` | | -40 | -0.29 |
| No prefetch of the reply in the gather | | -24 | -0.21 |
| Non-temporal prefetches of rows | | -5 | |
| Bursts of 32 IDs | | +63 | +0.38 |
| Bare `sendto` and `recvfrom`; also without arrival times | | -2; -21 | |
| Edge-triggered polling | | +7 | |
| All rankers on two lanes; on one (another probe, of 12 s) | -0.71; -1.47 | -53; -96 | |

So a wake costs about 65 us. A third probe, with no cores set apart, gave -110 for the routers' beat, -60 for `SCHED_BATCH` and -162 for one lane.

On Zen 5, two such probes and two full runs at 19,000 were void: the host withheld 5 to 8 cores. An earlier probe there, with one variant at a time, had errors
of 22 to 34 us and showed only that having no rest costs 59. With no cores set apart, the unchanged build passed one probe at 19,000, which three splits of the cores failed.

## Where it stands

`beat.patch` has the two bold rows in finished form. **It fails two cases of `read_targets`:** small lookups behind large ones, and `gusty` with lost packets.
The causes were not traced, and the patch was not timed. We suspect the longer rest for the first, so the routers' half should be tried alone.

Tried alone, the routers' beat still failed `gusty` with lost packets, with 12 misses where 8 are allowed. All 12 were one ranker's, whose connections to all three routers had lost a packet
within 70 ms. The model then stalls each for a whole retransmission timeout, which real TCP would cut short at the next message. So the beat only moves the dice: over 40 seeds 0.0085% of lookups
missed with it, and 0.0088% without, and one of those seeds fails without it. We left the test alone and left the beat out, since it adds only 25 us, give or take 13, to the first change's gain.
**The weakness stays.** Dialling again after so short a silence would cure it, but is how [a storm](connection-storms.md) feeds itself.

`SCHED_BATCH` and fewer lanes help only nodes that share processors, and fewer lanes would leave machines idle. A cycle of 4 ms leaves little time for a hedge.

## Wrong guesses

We expected leaner system calls and edge-triggered polling to save about 15 us between them. Neither could be told from nothing.
