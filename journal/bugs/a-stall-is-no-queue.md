# A delta waited for one crawling follower

**Found by** [the first runs of 15 whole lanes](../whole-lanes-on-separate-machines.md#why-a-delta-is-late). Nine nodes in ten had a delta in 3 s, and the last needed 8 to 11, so every run failed the gate.

## The trace

`experiments/fleet/stalls.cc` sends 14 MB, a node's share, through a tunnel between two namespaces, with real sockets and the real `SendPace`. Each host stalls a fifth of the time, for 20 ms on average. The link is never full.
Of 25 transfers, one took 8.7 s, at the rates seen in the field. Its trace had three faults:

1. One late acknowledgement passed for a queue.
2. The first cut is a share of the throughput, which was smoothed from zero. So a stall in a connection's first moments cut straight to the floor, 256 KiB/s.
3. The floor holds its victim. There a packet of 60,000 B leaves four times a second, so the kernel's smoothed round trip stays high for seconds. Any packet that waits 10 ms then cuts again. Only the second lull ends that, after 5 to 9 s.

## The first mend: wait for four late acknowledgements

A queue delays every packet, and a stall only those that it catches.

| Option | On the modelled full link: the time with a short queue, for 8 and 16 senders | Verdict |
|---|---|---|
| As it was | 93%; 91% | |
| Every cut needs 2, 3 or 4 late acknowledgements in a row | 88 to 80%; 72 to 63% | One of 16 senders hears every 84 ms, too seldom to wait. |
| Those must also leave out old bytes | Down to 65%; 0% | A slow sender's acknowledgement covers all that it has sent. |
| **Four, but no more than its rate brings in 30 ms**; and the throughput is a plain mean at first | 93%; 91% | Kept. A fast sender no longer falls to where it cannot tell. |
| Also forgive a backlog that is released at once | The same | It gained nothing in the tunnel. |

| 14 MB through the tunnel, s | Transfers | Half | 90% | The last |
|---|---|---|---|---|
| No pacing | 25 | 0.10 | 0.21 | 0.43 |
| As it was | 25 | 0.08 | 0.66 | **8.66** |
| As it was, with an MTU of 1,500 | 25 | 0.34 | 2.40 | 2.92 |
| Mended; hosts stall 40% of the time, for 40 ms | 50 | 0.15 | 0.42 | 0.52 |
| Mended; half of the time, for 10 ms | 50 | 0.21 | 0.41 | 1.26 |
| Mended; 30%, with an MTU of 1,500 | 50 | 0.39 | 1.13 | 1.57 |

The machine was busy with other work. The mend costs a lone sender on the modelled slow link 5 points of its use, 72% against 77.

## The second: try another source

I took that for the whole cure. But on 15 lanes and 256 machines, four deltas then reached every ranker in 9.9, 4.9, 4.9 and 6.9 s. The last node of the first was on a host that withheld 55% of its time, and took 2 MB/s.
A new connection then brought it 19 MB in a second. On such a host nearly every packet is late, which is the pace's [known gap](pace-crawls-for-each-part.md). The last node of the fourth was healthy, so I suspect its source.

| Option | Verdict |
|---|---|
| Lift the pace for a follower that lags, as for a writer's replica | On a slow link followers always lag, since a parent sends twice. Half of each rebuild would crowd out lookups. |
| A floor that follows the best rate seen | One that is low enough for 16 senders is what that node had. |
| **Once the writers are done, try the next source for half a second, and stay if it is twice as fast** | Kept. It also passes a source that is slow for any other reason. Trials that fail grow rarer, so a long rebuild keeps to its tree and its zones. |

Only the last was built. Eleven lanes of one shard ran on 40 machines of two cores. One parent and one leaf had up to 30 ms of jitter added. Each build had five deltas of 14 MB, the last row first.

| Until every ranker had the delta, s | | | | | |
|---|---|---|---|---|---|
| As it was | 7.6 | 2.4 | 9.3 | 7.3 | 6.9 |
| The first mend alone | 2.5 | 7.2 | 7.7 | 2.5 | 2.6 |
| **Both** | 3.0 | 2.9 | 2.7 | 2.6 | 2.4 |

The second was not run alone. In that run a vain trial went on to the next source in turn. A test then showed it leaving a fast source for a slow one, so now it goes back.

At full size and under load, [a delta is still late](../last-runs-on-separate-machines.md#the-delta-is-still-late): followers on hosts that withhold half of their time halt for seconds.

## The second mend did harm

Those halts made me doubt it. I had tested only slow *sources*. But if the slow part is the follower's own link, every source is as slow, and each change of source asks again for the eight messages under way. Then calls time out, and are repeated too.
A scripted node took 14 MB in 56 messages, through one link for all its sources:

| Its link, MB/s | 5 | 2.5 | 1.3 | 0.85 |
|---|---|---|---|---|
| No trials, s | 2.9 | 5.6 | 11.4 | 16.9 |
| **Trials, as at `43528da0`** | 3.9 | 9.1 | 33 | **120** |
| Asking for nothing that is under way, unless the new source has proved faster | 2.9 | 6.1 | 29 | |
| **That, and only one message more while eight are under way** | 3.1 | 5.9 | 11.9 | 17.9 |

The last row landed as `0eac2cdd`. It came after the last machines were gone, so **every figure from separate machines is without it**.

**Tests.** `SendPaceTest.AHostThatStallsAgainAndAgainIsNoQueue` and `NodeFollowTest`. My first test of the second mend used real sockets, and passed without it too: the leader parks a copy elsewhere after a few seconds, and commits.
`KnownGapASenderIsSlowUntilItHasLearnedThatADelayIsNotItsOwn` still stands. Such a sender now starts at under half of its later rate, where it was under a third.
