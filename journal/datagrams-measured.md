# Datagrams, measured: TCP is the only transport

2027-01-10. [datagram-transport](datagram-transport.md) has the design, and `experiments/datagrams` the scripts.

**Datagrams now cost 2 to 4% less CPU than TCP at 60 x 3, and pass the same full runs.** They were to become the default if they won by a quarter, and lost nowhere
after falling back. They do neither.

## The decision

Datagrams have left `src`. [Their folder](../experiments/datagrams/README.md) says how to get them back.

| Option | For | Against |
|---|---|---|
| Make them the default | 2 to 4% at 60 x 3, 10% on `flat`, and 10 to 19% on links with no offloads | They lose 5% with wide rows and stock buffers. A new filter on UDP missed 3,895 of 6,000 lookups. |
| Keep them behind a switch | Those gains, for whoever knows to ask | 3,900 lines, with keys and replay rules of our own to defend. Every change to the read path is made and checked twice, and 0.3.0 would fix their messages for good. |
| **Remove them** | The lookup's path can be shaped for one transport. A node's reply loses a virtual call. | Fleets, where needing no connections may count, were not measured when we chose. |

Gone with them are `SHEAF_TRANSPORT`, the servers' `datagrams` key, messages 30 and 31, four metrics, `sheaf-bench --block-udp`, and the checker's fault that lost only UDP. No release had any of those.
`Transport` stays as the seam that the simulation stands behind, without `Forget()` and the reply's expected size. `sheaf-faults` still cuts UDP with TCP, so that no cut can be passed unseen.

## The problem

A prototype over UDP had passed full runs at twice the rate of 0.2.0. The real transport had never been profiled, and cost more than TCP: in a first pair of probes at
14,000 requests/s, 1,338 us a request against 1,152.

## Method

`kestrel` with TLS and quiet rankers, on 24 cores: 9 for the rankers, 2 for the routers and 13 for the nodes. All traffic is on loopback, with datagrams of 8,952 bytes unless a row
gives an MTU. No answer was wrong. One machine was a Zen 5 whose other eight cores were compiling, and the others were idle Zen 3s.

On the Zen 5, one variant's probes differed by 10% from minute to minute, so my first table, of three probes each, showed little but noise. `turns.py` instead opens every link on both
transports, and lets the variants take turns of 0.2 s inside one probe, 23 to 50 each. A difference is the median over rounds, with its standard error. **Under 30 us is no finding.**
Most of the Zen 5's probes were void, since the host withheld up to 1.6 cores, from all variants alike. In the rows marked †, TCP's calls passed through the datagram transport, which costs them a little.

## What a healthy lookup did

For each request at 10,000/s, by `perf stat` over 1.5 s on the Zen 5. Each cell has the rankers', the nodes' and the routers' count. A request makes about 13 calls. *Before* is the same build with the changes below switched off.

| | TCP | Datagrams, before | After |
|---|---|---|---|
| System calls | 29.3, 40.0, 9.0 | 22.5, 45.1, 5.3 | **10.7, 32.6, 4.5** |
| Of those, sends | 11.8, 13.9, 4.0 | 1.4, 13.5, 1.5 | 1.0, 7.4, 1.2 |
| Receives | 10.8, 13.3, 3.9 | 7.9, 5.9, 1.4 | 3.1, 5.9, 1.2 |
| Waits on `epoll` | 1.3, 6.4, 1.0 | 7.8, 6.2, 1.0 | **1.3**, 6.0, 0.9 |
| Context switches | 4.0, 11.4, 1.1 | 13.6, 11.0, 1.2 | 4.0, 10.9, 1.1 |
| Timers started | 3.3, 7.2, 0.7 | 9.2, 7.4, 0.7 | 3.6, 7.5, 0.8 |
| Questions after a silence, in all | | 0.29 | 0.02 |
| Checks, of at least two full probes each | | 0.086 | 0.001 |

By reading: a healthy call derives no key and sends no acknowledgement. It expands four keys, which the profile puts at about 10 us a request.

## Each change by itself

What a request costs more with the change switched off, in us.

| Change | Zen 5, 13,000/s | Zen 3, 10,000/s | |
|---|---|---|---|
| One wake-up a lookup | **119** ± 17 | **71** ± 20 | Kept |
| Servers keep replies only for readers that have lately lost some | **48** ± 16 | **51** ± 20 | Kept. The first loss in 10 s costs a second gather and a third round trip. |
| No check before 100 ms of silence | | 11 ± 20 | Kept for its count: each pause of a node drew probes of 18 KB and more from all its readers. |
| The first question waits twice as long where nothing is lost | 35 ± 23, at 9,000/s | | Kept for its count |
| Replies to calls that came together leave together | 17 ± 19 | 9 ± 20 | Kept for its count |
| Calls' memory is reused and prefetched | -15 ± 28, at 10,000/s | 7 ± 18 | Dropped, after the comparisons below |
| Long trains are read one at a time, into warm memory | -10 ± 16 | | Dropped |
| The first slice is opened straight into its place; with its whole reply prefetched; with each page's start | -9; 6; 18, ± 18 | | Dropped |
| A nonce is drawn for every 64th batch, not each | 11 ± 17 | | Dropped |

### One wake-up

A stream mutes a peer by leaving its socket out of `epoll`. One socket for all peers cannot.

| Option | Why not |
|---|---|
| Sleep for a learned time, as the prototype did | It needs a timer, and either wakes twice or adds to every lookup's latency. Not built. |
| Call the last peer from a second port | That is another NAT mapping and another of the server's threads, which no probe has tested. Not built. |
| **Two sockets on one port, and three instructions of classic BPF that choose by a byte of the reply** | Chosen. It needs no privilege. |

If the last awaited reply is not the last to come, each of the rest wakes the reader. That was 8% of lookups on the Zen 5 at 10,000/s, and 38% on the nearly full Zen 3.

## Against TCP

CPU for a request, in us. The code changed between rows only in the later, smaller changes above.

| Shape | Machine, requests/s | TCP | Datagrams, less TCP | Mean latency, ms: TCP, datagrams |
|---|---|---|---|---|
| 60 x 3 | Zen 3, 10,000 | 1,982 | -45 ± 20 | 5.1, 5.3 |
| 60 x 3 | Zen 5, 10,000 | 1,365 | -47 ± 27 | 3.5, 3.4 |
| 60 x 3 † | Zen 5, 13,000 | 1,329 | -49 ± 17 | 4.9, 4.5 |
| 180 x 3 | Zen 3, 7,000 | 2,891 | -60 ± 23 | 6.4, 5.4 |
| `flat`, a quarter of the rows | Zen 3, 8,000 | 2,470 | **-256** ± 17 | 5.1, 4.1 |
| 256 B rows, a quarter of the rows | Zen 3, 4,500 | 4,142 | +15 ± 34 | 5.7, 6.2 |
| MTU 1,500 † | Zen 5, 11,000 | 1,176 | -24 ± 19 | Over a third were missed on both |
| MTU 1,500, stock buffers | Zen 5, 9,000 | 1,190 | -41 ± 24 | 2.7, 2.5 |
| MTU 1,500, no offloads † | Zen 5, 5,000 | 2,899 | **-550** ± 33 | 3.9, 2.8 |
| The same, and 0.1% lost | Zen 5, 3,000 | 4,234 | **-442** ± 80 | 3.4, 2.9 |
| 256 B rows, stock buffers, before the rule for large lookups below | Zen 3, 4,500 | 3,992 | **+209** ± 32 | 4.7, 6.4 |

The Zen 3 was overloaded in its rows but `flat`'s: 10 to 26% of lookups were late on either transport. *Stock* is 212,992 bytes, for the UDP sockets alone.

**Rates,** at 60 x 3 on Zen 3, with separate processes for each transport and no patch. They took turns, on new data in each round. The build had an early draft of the new rules for holding lookups back.
Failing runs were stopped early.

| | TCP | Datagrams |
|---|---|---|
| The highest passing probe; one search, on another machine than the rest | 11,337 | 12,244 |
| Full run at 10,200/s: % on time; in the worst cut-over; CPU | Failed, void: 94.5; 85.7; 2,004 | Failed, void: 94.3; 95.0; 1,956 |
| At 9,180/s | Failed: 98.9; 97.6; 1,986 | Failed: 97.1; 94.9; 1,945 |
| At 8,262/s | **Passed:** 99.80; 99.24; 2,027 | **Passed:** 99.76; 99.19; 1,894 |

All four failures came by the end of the first delta's cut-over.

## On separate machines

**They gain nothing there either.** One [whole lane](whole-lanes-on-separate-machines.md) of 5 x 3 served 162 rankers on 18 machines, at `13e7dd59`, with TLS and a deadline of 100 ms. The transports took turns, in probes of 5 s
with the pauses. Each cell has three turns. No answer was wrong. CPU is that of the rankers' and nodes' whole machines, with their tunnels.

| Requests/s | Packets lost | | CPU a request, ms | p50, ms | % within 12 ms | % within 100 ms |
|---|---|---|---|---|---|---|
| 1,700 | | TCP | 7.4, 6.8, 6.7 | 4.1, 3.9, 3.6 | 91, 94, 94 | 100, 100, 100 |
| | | Datagrams | 6.5, 6.8, 7.4 | 3.6, 4.1, 4.7 | 94, 94, 89 | 100, 100, 100 |
| 8,300 | | TCP | 4.0, 4.0, 3.9 | 5.1, 4.9, 4.4 | 89, 93, 86 | 99.8, 100, 100 |
| | | Datagrams | 4.1, 4.0, 4.1 | 4.2, 4.6, 5.4 | 93, 93, 90 | 100, 100, 100 |
| 14,000 | | TCP | 3.4, 3.4, 3.4 | 6.2, 6.7, 5.6 | 84, 81, 80 | 98.7, 100, 100 |
| | | Datagrams | 3.6, 3.5, 3.5 | 6.7, 5.9, 6.6 | 88, 88, 82 | 100, 100, 99.7 |
| 1,700 | 1% | TCP | 7.3, 7.1, 7.3 | 4.2, 4.1, 4.2 | 86, 85, 83 | 100, 100, 100 |
| | | Datagrams | 7.5, 7.5, 7.7 | 4.7, 4.2, 4.9 | 83, 86, 75 | 99.98, 99.99, 100 |
| 8,300 | 1% | TCP | 4.2, 4.1, 4.1 | 5.2, 5.1, 5.2 | 84, 86, 81 | 99.9, 99.98, 99.5 |
| | | Datagrams | 4.5, 4.4, 4.2 | 6.9, 5.3, 6.2 | 75, 87, 68 | 98.2, 100, 99.9 |

Without loss, datagrams had about 3 points more within 12 ms at the higher rates, which is within what hosts change from turn to turn. The MTU was 60,000, and a request took 12 packets by TCP and 27 by datagrams.
A hedge repairs a lost packet on either transport. An MTU of 1,500 was not tried: these tunnels then carry only a few hundred Mbit/s, which would have measured them.

## What stands in the way

The profile is flat. At 10,000/s on the Zen 5, in us a request:

| | TCP | Datagrams | Floor, in the same sitting |
|---|---|---|---|
| Kernel: sending | 340 | 287 | TCP 187, UDP 102, with the next row, for 11 calls |
| Kernel: receiving | 91 | 78 | |
| Kernel: the rest, mostly waking and sleeping | 133 | 133 | |
| The gather | 99 | 108 | 86 |
| All other user code, with the cipher | 439 | 504 | About 80 |
| **All** | **1,102** | **1,110** | **About 350; 270** |

That is one profile of 1.5 s each, and the gather suggests that the host was slower in the second.

- **The floors differ by only 85 us,** which is 8% of a request. So a quarter was never within a transport's reach, unless all else were near its floor.
- **A send costs about 10 us for each reply, in a batch or not.** The system call is a small part of it. Loopback delivers the packet on the sender's core, and wakes its receiver from there.
- **Datagrams give back much of their gain in user code.** Finding a sender, its session and its call are dependent misses, where TCP has one connection.

## Large lookups and small buffers

With the `rmem_max` that Linux long had, a socket holds 266 KB of replies, while each of eleven streams has a buffer of its own. What does not fit waits a round trip, on a node's beat.

| What overfills the buffer | 64 B rows, which just overfill it | 256 B rows, at four times its size |
|---|---|---|
| Waits | -41 ± 24 us against TCP; no later | +358 and +434 ± 50 us; 1.7 to 1.9 ms later |
| Goes by stream, once one is open | +1 ± 24 us; no later | +199 ± 50 us; no later |

So calls now go by stream beyond twice the buffer. **That limit lies between the two that were measured, and was not itself measured.** Several muted sockets would give the room without streams; I did not build them.

## When UDP is cut under running readers

A reader that hears nothing from two servers dials one stream, and leaves datagrams if that opens while it still hears nothing. Leaving at once would make a short outage of the network into a storm of handshakes.
No lookup with a long deadline fails. But with 12 ms, 50 rankers and 5,000 requests/s, **3,895 of the next 6,000 lookups were missed, and a quarter were still being missed after 1.2 s** (`cut.py`, one run).
Every ranker and router then dials all its servers together, on the cores that serve. I did not trace how much of the loss was handshakes, and how much was lookups held back afterwards, and did not run it without the new rule.
Only streams that are already open could avoid it, and not needing those is the point of datagrams.

## Wrong guesses

- **That datagrams lose where a card has no offloads.** The prototype took them away from UDP alone. With neither, TCP pays for each packet too, and for its acknowledgements. So no reader needs to notice such a card.
  One that segments only TCP was not tried.
- **That the prototype's doubling was its datagrams'.** It was measured against 0.2.0. Against its own TCP, it saved 8% of the CPU. That TCP did fail full runs which its datagrams passed, but ours does not.
- **That cold copies could be hidden by prefetching.** Three ways gained nothing.

## Not measured

Real network cards, a full link, full runs of any shape but 60 x 3, the steady cost after falling back, and fleets, where needing no connections may count for more than CPU does.

An aside, for either transport: with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.top_pad=4194304`, one of two clusters that ran side by side cost 23 to 82 us less of about 1,650, in four probes.
It took 1.2 to 2.8 GB more memory. The two were not swapped.
