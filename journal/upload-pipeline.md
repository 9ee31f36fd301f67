# How the publisher streams rows

## Problem

A rebuild of 20 million 64-byte rows sends 4.3 GB to 180 nodes. It should take at most twice the time that the disk
needs for those bytes, in memory that does not grow, while replicas pause and die.

## Where the work runs

I expected the disk to be the limit, at about 400 MB/s, so the first version (commit 6df4739) did everything but the socket
writes on the caller's thread: read, sort into bins, copy, tally, encode and checksum.

That guess was wrong. 180 parallel `dd` runs wrote and synced the 4.3 GB in 1.1 to 1.2 s, and the upload alone took
1.5 s of a 2.2 s publish. The process used 1.2 s of user time, nearly all of it on that one thread.

Now the caller's thread only reads and sorts, and hands full bins over without a copy. The sender threads tally, encode
and checksum. CPU time from `perf`, 2 million rows to 20 shards x 3, three alternating runs each on a busy machine:

| | Caller's thread | Sender threads together |
|---|---|---|
| All on the caller's thread | 168 to 174 ms | 182 to 201 ms |
| Packing on the senders | 90 to 97 ms | 265 to 309 ms |

The serial part halved for about 5% more in total. Peak memory at full size rose from 110 to 115 MB to 130 to 145 MB,
because two sets of threads now pool buffers. Most of what remains is the kernel copying each message to three sockets.

The gain in wall time is not established. Alternating full-size runs of the two, on a machine with a load average above
100, took anywhere from 8 to 24 s. At a load of 65 to 85, the new one took 3.6 and 4.6 s while `dd` took 1.8 to 1.9 s.

Sorting on several threads was not built. It would need one table split by rows, and the sorting thread is no longer
busier than each of the four senders by much.

## When to leave a replica behind

All shards share one budget of unacknowledged bytes, and a message is held once for all its replicas. A stalled replica
therefore pins only its own shard's messages, and the other shards go on at full speed until the budget is full.

Leaving a replica behind is safe, since the commit checks durability, but it costs a copy from a peer. A plain timeout
for each message would fire in three cases where that cost buys nothing:

| Case | Rule |
|---|---|
| All replicas of a shard are slow, as when they share a disk | A replica lags only from the moment that a peer acknowledges what it has not. |
| The replica is alive, but its disk is busy | It is pinged on a second connection. Silence allows 1 s; answered pings allow 10 s. |
| The publisher itself was paused or starved | Time is counted in timer ticks, not read from a clock. |

On a real cluster of 4 shards x 3, a publish of 2 million rows took 0.29 s calm and 0.29 s with a replica paused for
50 ms. With a replica stopped or killed it took 2.3 to 2.4 s, of which 1 s is this grace. With the leading controller
killed it took 2.6 s. A publisher stopped for 3 s left no replica behind.

The first version treated "this draft has ended" like any other refusal, and dropped only the replica that said it. With
one replica dead, that would leave the publisher waiting 30 s for the dead one. Now one node's word ends the upload.

## A replica that is only slow

The 10 s limit on lag never fired for a throttled node. The 32 MiB budget bounds how far a replica can lag, so anything
above 3 MB/s stays inside the limit and sets the pace of every shard instead.

A lower limit would still miss a node a little faster than it, and would drop replicas for one slow sync. So the rule
measures the harm. A tick counts against a replica if the writer is waiting, two peers have everything, and it lags by
200 ms. Any other tick counts for it. At a balance of 2 s it is left behind, which takes a replica that more than doubles
the upload's time.

A publish of 768 MB to 2 shards x 3 took 3.5 s calm. With one replica stopped for 300 of every 315 ms, it took 64.9 s
before and 10.4 s after, in one run each on a busy machine. The rest is the commit, which waits for the slow replica and
then parks a copy. A rebalance's senders do not have this rule.
