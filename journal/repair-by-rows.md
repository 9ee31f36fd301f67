# Repair: one rule, and rows instead of files

## Problem

A node can lack a copy for many reasons. It missed a publish, restarted in the middle of one, came back on an old or
empty disk, found damage, was asked to park a copy, or took a new seat. Promise 3 also needs repair to work with the
control plane down.

## One rule

The controller never orders a repair. The catalog lists who must hold each copy, and for each of its own a node does
this: seal it from the rows that it was sent if it can, and otherwise fetch it from another holder. So there is no
repair protocol to resume after a crash, and a catalog from a peer serves as well as one from a controller. Every
publish with a slow replica runs the same code as a recovery from a wiped disk, so that code is not rare.

## Rows or files

I built only the first of these, so the comparison is by argument.

- **Rows.** The source scans its memory, and the receiver writes an ordinary draft and seals it against the digests.
- **Segment files.** This would need no scan and no index build on the source's side, and would repeat the source's
  layout. But replicas compact at different times, so their files differ, and a transfer could not move to another
  source. A file can be compacted away during the copy. The source would read its disk, which may be the damaged part.

The danger with rows is that a node that missed a 5% delta fetches whole tables, and then holds two versions that share
no memory. So the source sends only the differences from a version that both sides hold, table by table. It samples
each table first, because a difference from a rebuilt table is as large as the table.

Measured once on `kestrel` at scale 0.1, with 2 shards of about 1 million rows, TLS, and a load average of 80 on 32 cores.
The times run from `sheaf cluster start` until the node holds both versions.

| Case | Fetched | Time | Rows and indexes afterwards |
|---|---|---|---|
| Missed one 5% delta | 3.6 MB | 0.74 s | 78,531,264 bytes |
| Wiped, no controller, two versions | 75.6 MB | 1.38 s | 78,531,264 bytes |

Whole copies would have been 72 MB and 144 MB.

## What went wrong

- **The old version was fetched first.** Searches for all missing copies ran at once, so that one that nobody has could
  not block the others, and the first offer took the shard's transfer slot. In the measurement above the older version
  won. Now the more urgent copy gets one try alone.
- **A copy known to be wrong was still served.** A copy whose checksum differs from the catalog's is deleted, but the
  deletion waits on the store's thread, perhaps behind a long seal. A scripted test read the wrong row in that gap. The
  node now refuses all reads until the deletion is done.
- **"Store the record, then delete" can deadlock.** On a full disk the record cannot be stored until something is
  deleted. I saw this on paper, and a test holds the exception: a retirement then takes effect from memory.

## Outliving the version

A fetch was cancelled when its version retired, and the next began from nothing. With deltas every second and a repair of
10 s, a wiped node passed 1.3 times its shard and still had no copy. I built only the first of these:

- **Peers keep the version.** The receiver renews a 10 s hold on every peer, finishes the retired copy, and fetches the
  difference to the current one. Every step is an ordinary seal against digests. The hold is memory alone, and a draft that
  needs the room takes it, so the documented size stays true.
- **The controller delays retirement.** Repair must work without it, and a slow node could then fill everyone's memory.
- **The scan hops to the newest version, and patches what it has passed.** Nobody holds anything, but the rows in between
  match no digest, and the source sorts its IDs again for each version.

One run each on a busy machine: a wiped replica of 2 million rows of 256 B, paced to need 31 s, with a 5% delta every 4 s.

| | Ended | Fetched, in shards | Source's peak memory, in shards | Commits |
|---|---|---|---|---|
| Before | Not in 114 s, with 27 deltas | 3.38 | 1.41 | 3.5 to 6.0 s |
| Peers keep the version | After 61 s, with 15 deltas | 1.70 | 1.81 | 0.7 to 3.1 s |

A difference was sent only if half of a table was unchanged. A repair can catch up as long as deltas are slower than it
is, and random deltas at that limit leave 1/e of the rows, so the threshold is now a quarter.

## Commits do not wait for it

With a replica away, each delta waited 30 s for a stand-in that had to fetch the whole shard, and then settled for two copies:
three deltas took 94 to 96 s with the cluster's start, and now take 4 s. The leader could guess from the shard's size, but only the node
knows its pace, so the node says when its transfer is a long one. A small shard still gets its third copy before the commit.

## Parking within the memory rule

A copy parked on a seated node took the room of that node's own next rebuild. Evicting it would delete a copy on a node's
own word, and doubling the documented memory would charge everyone for a missing spare. So the leader parks only where
both fit. The price is two copies, not three, on tight nodes with no spare.

## Not solved

With no controller, nobody learns a node's new address. Gossip could carry it between nodes, but readers order views by
the leader's revision, so they would not take it.
