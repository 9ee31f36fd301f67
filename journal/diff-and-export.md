# Listing a served table: export and diff

2027-01-07

## The problem

Three replicas do not survive the loss of every disk, and nothing could get a version back out. And trainers save whole
checkpoints, so a delta had to be worked out by the user, against a base that the user had to keep.

Both need the served IDs, which no lookup gives. Nodes already scan a copy in ID order for repairs, with a cursor that
works on any replica, so one new call exposes that scan. It needs the read and the publish right: a ranker's key should
not be able to list users, or make a node sort a table.

## Where a diff compares

Only the first was built. The others were reasoned about.

| Option | On the network, for each row | Why not |
|---|---|---|
| Nodes send (ID, checksum), and the publisher joins | 16 B | It reads the input twice. |
| Look each row up, as `verify` does | The row | It loads the read path, and finds no absent ID. |
| The publisher sends (ID, checksum), and nodes say which differ | 16 B | One reading, but absent IDs and duplicates still need the join. |
| Keep the last checkpoint, and compare files | Nothing | After a rollback it is the wrong base. |

Duplicates decided it. If an ID has two rows and one equals the served row, a streaming diff uploads the other and succeeds
where a whole publish fails. Finding that needs all the IDs together, so there is a join in any case. It is split by a
seeded hash into groups of half a million rows, and spills to one temporary file.

## The controller makes the patch

My first plan was for the publisher to compare, and then begin an ordinary delta with a base. That breaks retry keys: a
repeat after success has another base and other counts, so it looks like other input. It also puts the rules for shrinking,
reshaping and numbering in a second place. So the request is that of a whole publish, with one flag. The controller checks
it as such, and turns replacements into patches. The open draft is the base: it fails if its tables change.

The price is that no memory is reserved beforehand, since the count of changes is not known. The commit compares the
nodes' digest of each table with the publisher's digest of its whole input, which catches a fault in the join and an input
that changed between its two readings. Rows are compared by the same 64-bit hash, so a changed row is missed with
a chance of about 2^-64.

## Cost

These are rough: medians of three runs at -O3, to 4 shards x 3 on one machine of 32 cores with a load average of 60. The IDs are
random, the files are in the page cache, and 5% of the rows differ. CPU and peak memory are the command's own.

| | 2,000,000 rows of 256 B | 8,000,000 rows of 64 B |
|---|---|---|
| A whole publish | 1.3 s, 1.3 s of CPU, 88 MB | 1.8 s, 1.6 s of CPU, 80 MB |
| `--diff` | 0.8 s, 0.6 s of CPU, 78 MB | 2.1 s, 1.7 s of CPU, 84 MB |
| `export` | 2.6 s, 0.9 s of CPU, 36 MB | 2.0 s, 1.7 s of CPU, 37 MB |

So on loopback a diff of short rows is no faster. It is meant to save the network, and the nodes' second copy of the table.

## Export

NumPy has no bfloat16, and a restore should need no flag, so such vectors are a safetensors file. So are tables with names
such as `..` or `a.tmp`, which a folder cannot have. `SHA256SUMS` costs the restore a second reading, but without it a copy
that lost a whole table's folder would publish with no error.

## Thousands of tables

2027-01-10. A diff asked the leader where its base was before each table, and each answer lists every table twice. An export copied its list as often.
The scanner now asks once, and again only when all of a shard's holders have failed.

Seconds of CPU for a diff with no change, of tables of four rows, on one shard. Each is one run, on cores that were far too busy for wall times.

| Tables | The controllers, before | After | The command, before | After |
|---|---|---|---|---|
| 256 | 0.75 | 0.11 | 0.32 | 0.10 |
| 1,024 | 8.62 | 0.27 | 1.65 | 0.34 |
| 4,096 | 6.04 for the first 360 or so, where it was stopped | 1.89 | 3.17 for those | 3.73 |

A whole publish of the 4,096 took the command 3.05 s. That is another product, of the tables and the 1,280 tensors in the files beside theirs, which it must rule out as IDs. It was left.

## The changes since a version

2027-01-10. Catching a second region up by `export` and `--diff` had moved 235 MB for 136 KB of changes. `export --since N` writes only a delta.

| Option | Outcome |
|---|---|
| The nodes send their deltas' layers | The least to read, but layers are merged, and say nothing across a rebuild, a rollback or a rebalance. Not built. |
| The diff's join, with the newer version as its input | It reads every row twice, and needs the same order both times, which a scan of several replicas does not promise. Not built. |
| **Join both versions' checksums, and look the changed rows up** | **Chosen.** It works between any two versions and plans. The rows that it gets must add up to the checksums that chose them. |

So the folder is small, but the exporter still reads 32 bytes for each row, and belongs beside the source. It also scans tables that have not changed, since only a controller knows their
checksums, and an export needs none. [A mirror](mirror.md) asks the nodes for differences instead.

Every table in such a folder has a `deleted` list, even an empty one, so that forgetting `--delta` is refused. Unlike a whole export it counts as news, and so makes no later delta name a base.
