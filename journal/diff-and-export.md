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
