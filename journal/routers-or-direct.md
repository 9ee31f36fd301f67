# Routers or direct

Both are built, on one engine. The question was which to recommend, and to whom.

`kestrel`, 60 x 3, 28 processors, plain text, probes of 2.5 s with the pauses; one run each.

| Rankers | Mode | Rate | On time | Calls a request | CPU a request: client, router, shards |
|---|---|---|---|---|---|
| Busy, one client | Direct | 38,000 | 99.6% | 3.5 | 299, 0, 211 us |
| Busy, one client | Two routers | 14,000 | 96.7% | 6.7 | 209, 568, 381 us |
| 50 quiet | Direct | 5,000 | 99.6% | 59 | 2,273, 0, 2,050 us |
| 50 quiet | Direct | 6,000 | 97.7% | 58 | 2,136, 0, 1,821 us |
| 130 quiet | Two routers | 9,000 | 99.2% | 9.4 | 305, 691, 447 us |
| 130 quiet | Two routers | 13,000 | 98.5% | 7.0 | 302, 610, 363 us |

A busy ranker does about three times better direct. A quiet one has nothing to merge, so direct it pays for 60 calls a
request, and routers need a third of the CPU. Routers stay the default, since most fleets are quiet.

## Wrong guesses

We expected a router to add about 150 us a request. It adds about 700.

- The 256 KB answer crosses the kernel once more, and a quiet client wakes with cold caches. The client alone spends
  300 us, over a third of it just copying.
- The router's thread writes each answer itself, so a batch takes twice as long as in direct mode.
- Each router has its own queue and its own replicas. Batches are half the size, and more shard processes are in use.

We also expected hedging to hide a paused router. At a 12 ms deadline it cannot: an ordinary answer takes 5 to 6 ms, so
by the time one is clearly late there is no time for another. Nearly all the misses in the routed rows are timeouts, in
numbers that fit the one router pause in each probe. At first we hedged at two fifths of the deadline regardless, which
is sooner than the mean, and healthy calls used up the budget. The delay is now never below 1.5 times the mean. We did
not measure that change by itself.

## Later

[Sharing a batch](sharing-a-batch.md) among threads, and letting the engine's threads read the clients' sockets, took a
routed request from about 1,250 us to between 730 and 1,130, as the host varied. Valkey's quiet clients gained as much
from [shorter commands](peer-clients.md), so the ratio of the best probes stayed near 1.5. A profile at 20,000 requests/s from 200 rankers, on a
fast host, in us a request:

| | In all | Of that |
|---|---|---|
| Routers | 328 | Zeroing and filling socket pages 61, waking the receivers 49, the kernel's copy out 27, assembling 27 |
| Shard nodes | 177 | The gather 33; most of the rest goes with the calls, twice as many a request as in direct mode |
| Rankers | 183 | The kernel's copy out 44, the copy to the caller 25, checksums 13 |

The answer's second trip through the kernel costs about 150 us by itself. Four times Valkey's quiet rate would need about
430 us in all, and direct mode alone takes 270 to 300 on such a host. We see no way to that with sockets on one machine.

The gate failed earlier still, whenever [a router paused](a-paused-router.md).
