# When the rankers are what is full

2027-01-10. Code: `src/flight/pacing.cc`, `Dispatcher::FlightsUnderWay`. The switches are `experiments/holding-back/full-rankers-*.patch`.
This revises the window of [holding-back-while-it-helps](holding-back-while-it-helps.md). [The table of overload and crowds](overload-on-one-machine.md) has the finished code's figures.

Everything ran with TLS on a Zen 5 virtual machine, with `kestrel` at a twentieth of its rows. **Each figure is one probe of 2 s**, onset included. Small clusters ran two or three at a time, on cores of their own,
and one variant's probes differed by up to a third between clusters. No answer was wrong.

## The problem

At 60 x 3, four times the peak kept 7,083 lookups a second on time, where 18,554 had been. The rankers' cores were full, and the nodes' three quarters full. No server asked for a share, so all depended on the window.
It refused 39% of the lookups, and let through 45% that were then late.

## What counters showed

Forty rankers on two cores, with 20 x 3 nodes that had room, repeat that. Their peak is about 5,900.

- **At four times the peak, six lookups in seven that got through a window were spared as having ample time.** A caller that is behind gives each lookup what is left of its deadline.
  The flight that opened the window often had a millisecond or two, so any with 8 ms had four times that. And nothing raised that mark while the window lasted.
- **At twice the peak, half of the rankers never opened one.** That took 400 ms with no flight on time, and a fair scheduler lets one through every few.

The simulation shows neither. Its rankers each have a processor, and its lookups all have the same deadline.

## Options

| On time a second, at | 12,000 | 24,000 |
|---|---|---|
| As it was | 2,830 | 1,380 |
| (a) A miss in a window raises the mark for ample time | 2,318 | 4,098 |
| (a), and (b): a reply that lay unread counts as queued | 2,392 | 3,301 |
| **(a), (b) and (c): a flight on time undoes half a miss, and no longer all of them** | 5,866 | 4,858 |
| It undoes a quarter | 6,441 | 6,530 |
| The chosen one, and a flight is slow after 30% of its spare time, not half | 6,175 | 5,530 |
| That, with a window opened by 200 ms of net losses in place of (c) | 6,865 | 5,007 |

So (a) is the gain at four times, and (c) that at twice. (b) gains nothing without (c), and (c) was not run without it: it would count only misses by half a deadline or more.

The last three rows ran on another cluster, and each fails a scripted case. A quarter refuses lookups in bursts of a third of a second. The 30% never lets go of a slow network.
Net losses take a silence or a stall for overload. The cluster with a quarter also had one probe at the peak that kept only 46%, with every window open and each lookup costing twice its usual CPU. I did not find out why.

| 60 x 3, 150 rankers on 10 cores; in two sittings | Highest goodput below twice the peak | 34,000 to 36,000 | 68,000 to 72,000 |
|---|---|---|---|
| As it was | 18,554 at 20,000 | 16,612 | 7,083 |
| With (a), (b) and (c) | 17,949 at 18,000, the highest tried | 18,340 | 20,072 |

A window does nothing before a third of the flights have missed for 400 ms, so it costs a calm run nothing. The six simulated fleets kept 93 to 104% through their spikes.

## A busy client

One client with several threads reached only 0.82 of 0.2.0's rate, with 7.6 calls a request where that made 2.8. A lookup waited for company only behind two flights of its own thread, and it goes to the thread with least to do.
So seven threads merged nothing until fourteen flights were out.

| Six threads, 60 x 3 on 16 cores; probes of 1.5 s | 13,000: % on time, cores used, p50 in ms | 17,000 |
|---|---|---|
| As it was | 99.8, 9.5, 3.4 | 98.3, 11.0, 4.9 |
| It waits 0.5 ms behind one flight | 100, 9.1, 2.9 | 99.95, 9.9, 3.1 |
| **1 ms behind one flight** | 99.85, 8.7, 3.6 | 100, 9.6, 3.7 |
| 0.1 ms for each flight of any thread | 100, 8.4, 2.8 | 99.9, 9.1, 3.5 |
| 0.2 ms for each | 99.7, 8.0, 3.4 | 99.5, 8.5, 3.6 |

Counting all threads' flights saves more. But nothing tells a waiting thread when another's flight ends, so callers that each wait for one small answer would wait for nothing. I did not measure that.
The chosen wait ends with the thread's own flight. It was not run beside 0.2.0.

## `gusty`

At 60 x 3 with two router cores, probes had 97.4% on time at 4,000 requests/s, 97.6 at 5,000 and 95.6 at 6,000, with three quarters of all cores idle. **Nine misses in ten or more waited for a router.**

- Half of its lookups have 100 IDs, and go wholly to a router. So a cycle calls 40 shards, and a router is half busy between bursts.
- A router pauses at 2 s, 12 s and so on, and a burst begins every 0.4 s. **So every pause meets a burst,** and the survivor gets four times the mean rate, and the hedges. That one burst had 213 of the 249 misses at 4,000, and 235 of 293 at 5,000.
- A further lookup costs a router 45 to 55 us, so one core cannot carry 16,000 a second beside its cycles. Sending is 43% of its time, and counting hot IDs 14%.

It is no loss against 0.2.0, whose 6,108 had the benchmark's own choice of cores. Side by side on Zen 3, this release passed 4,157 and that one 2,426.

| At 4,000, on 14 cores of which two are the routers' | % on time |
|---|---|
| As it was | 97.6; 99.2; 93.1 |
| A late router is hedged only to a trusted one; or straight to the shards | 94.5; 95.0 |
| Small lookups call their lane themselves: always; while a router is late | 92.1; 92.2 |
| And a few wide IDs too: always; while a router is late | 81.1; 88.7 |
| All go round while a router is late | 80.3 |

Going round moves the burst to the rankers and nodes, where it costs more. None was kept. [A router that rests](a-router-that-rests.md) came later.

## Parts that were taken too soon

The outside checker found lookups with `allow_partial` that ended in part though a server had the rows. There were three causes, each with a scripted test in `call_test.cc`.

| Cause | Now |
|---|---|
| A router's part ended the wait for a replica or router in its first dial. | The call waits for it, for half of its time and 1.5 s at most. |
| A router that had lost a shard sent its part just as the call gave up. | Half-way there, the reader tries the shards itself. |
| A sound router that ran out of a hasty lookup's time was not asked for 250 ms. Of 995 patient lookups beside hasty ones, 528 were in part. | Only a call with about as much time counts. All of 834 were whole. |

## Wrong guesses

- That the window's constants were at fault, as in the two entries before. It was hardly being applied.
- That rankers took their own late answers for timely ones. They knew, and the run of misses was reset.
- That counting hot IDs held routers up in bursts. It already has a low priority.

## A regression, found from outside

Letting any miss widen the window's reach had a price. Under a window that hasty lookups had opened, one reply to a call of 3 s, from a replica that had been paused, made the client refuse every lookup for 1.3 s. The checker caught it.
Such a miss is now ignored if a flight that left over 100 ms later has been on time. That leaves the case in which all of a shard's replicas were paused, which is older, and is a known issue.
The figures of this release were taken before this fix. It acts only on lookups with over four times the time of those that are late.
