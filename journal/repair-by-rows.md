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

## Not solved

With no controller, nobody learns a node's new address. Gossip could carry it between nodes, but readers order views by
the leader's revision, so they would not take it.
