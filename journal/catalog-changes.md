# A catalog change costs what changed

## The problem

[The catalog](one-catalog.md) was one value. Each save wrote all of it to etcd, and sent all of it to every node, which wrote
it to disk. So a publish's traffic grew with the square of the node count, and etcd's limit on a value capped the cluster's size.
etcd also grew by 1 MB a delta. Its database was never the cause: we compacted that, and it stayed under 3 MB. The cause was
Raft's log, of which etcd keeps 100,000 entries in memory and on disk by default.

## Options

Only the last was built. The others were dropped on paper.

| Option | Why not |
|---|---|
| Only a lower `--snapshot-count` | etcd keeps 5,000 entries more in any case, each a whole catalog. The size limit and the traffic stay. |
| A named record for each member, shard, version, part and outcome | Each kind needs code to split, join and order it, and holders need a special form to be small. Each new field must be given a place. A large save overwrites records, so it needs a staging area that a new leader finishes. |
| A general byte differ, such as rsync's | Holder lists repeat long names with a common prefix, so a greedy match can take a step for each name. It gives etcd no records. |
| Cut the encoding at its lists, and name each piece by its checksum | Chosen. |

The codec already knows where each list and element lies. Long lists are cut into pages where an element's own checksum says, so
an insertion moves no other cut. One outline then serves three purposes:

- **etcd** holds each piece once, however many versions share it. A version's holders usually equal the seats, and so cost
  12 bytes. A record is never rewritten, so a large save needs no staging area: new records are harmless until the head names them.
- **A patch** copies the pieces that the base has. The receiver needs only the base's bytes, so the node's file, gossip and the
  witness record keep their form.
- **A reader** sends the 24 largest pieces of its view with each request, so a server keeps no old views.

The simulation guards that order: with the deletions moved before the head, 37 of 400 seeds fail.

The price is that `etcdctl` shows nothing that a person can read, and that the leader encodes and hashes the whole catalog at each save.

## Shard checksums

They are 8 bytes a shard that no patch can shorten: 12 MB a publish at 720 x 3, by calculation. So a node gets only its own. That
weakens one check. A node that missed the proposal, and then gets the catalog from a peer of another shard, has no checksum for
its copy. Refusing to serve would break the promise that one surviving replica is enough. So it serves what it sealed against the
writers' tallies, and checks it as soon as the leader or a fellow holder speaks: both repeat the checksums in every message.

A leader that lacks some checksums of a proposal still checks the shards' digests against every table's before it publishes.

## The node's disk

An appended log would save a sync and a rename. But damage to its last record looks like a torn write, and the node would go back
to an older catalog that may release a copy which it has reported as held. So the log is a checked file, rewritten each time.

## Results

All ran on one 32-core AMD EPYC virtual machine, at `-O1`, under a load average of 55 to 110 from other work. "Before" is b5e447b.

One etcd member, with `experiments/catalog-cost/etcd_growth.py`, 40 tables and 1 x 3 nodes, one run each. "Now" includes the new
settings; we did not measure them apart from the records.

| After | Memory before | Now | Disk before | Now |
|---|---|---|---|---|
| 1,000 deltas | 618 MB | 84 MB | 386 MB | 130 MB |
| 2,500 | 2,240 MB | 96 MB | 1,155 MB | 130 MB |
| 5,000 | 4,823 MB | 98 MB | 2,629 MB | 194 MB |
| 24 publishes of 256 parts | 306 MB | 90 MB | 258 MB | 130 MB |
| 60 | 771 MB | 92 MB | 450 MB | 130 MB |

The step to 194 MB is etcd's second log file. It keeps two and one in reserve: after 360 MB more of writes with `etcdctl` it had three again.

A delta to one of 200 tables and the retirement that follows, in `tests/sim/scale_check.cc`, with names of about 75 bytes. The figures
include 2.5 s of idle heartbeats.

| | To each node | From each | To etcd |
|---|---|---|---|
| 180 x 3 | 19.1 KB | 11.2 KB | 22 KB |
| 720 x 3 | 18.7 KB | 11.0 KB | 26 KB |

A finished part costs etcd 1.9 KB. A reader with four versions of 40 tables gets 1.7 KB for the next, at any size, in place of
20 KB at 60 x 3 and 180 KB at 720 x 3.

## The wrong guess: CPU

We expected the nodes' CPU to fall. At 60 x 3 it did not. These are milliseconds for one delta of 40 small tables, over all
processes, from `delta_cpu.py` with TLS, in three alternating runs:

| Threads | Before | Now |
|---|---|---|
| 180 nodes' `agent` | 1,157, 1,114, 994 | 1,166, 1,091, 1,138 |
| 180 nodes' `catalog` | 233, 229, 203 | 239, 260, 343 |
| The controllers' `control` | 135, 130, 108 | 135, 111, 146 |

The catalog has only tens of KB there, so its bytes were never the cost. In a profile of the agents, 49% is the kernel and 9% is
OpenSSL, and about a third is decoding and freeing the catalog, which a node still does whole after each patch. The `catalog`
thread makes as many synced writes as before, and one more sync with each snapshot; it may have got dearer, but the runs are too noisy to tell.

Not built: decoding only the changed lists, which needs a `Catalog` whose parts can be shared between its copies. It could save
at most that third, 2 ms a node and delta here, and more in larger clusters.
