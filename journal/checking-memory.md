# Checking rows as they are served

2027-01-07

## Problem

A flipped bit in a node or a cache [became a wrong answer](bugs/damaged-row-is-served.md). Only the hourly scrub looked for it.

## Options

The last two were built.

| Option | Verdict |
|---|---|
| Scrub more often | It shortens the window, and does not close it. |
| Store the ID mixed with the row's hash | No memory, and no wrong row after wider damage either. But only the index's few bits could tell a damaged row from another ID's, so one flipped bit would now and then give "missing". |
| Send each row's check to the reader | It covers the buffers too, but changes the protocol, and says nothing of the index. |
| Check only the slots | A damaged index still says "missing", or leads to a sound row of the same ID in another version. |
| A CRC-32C in each slot, and checks on the index | It finds nearly any damage, and was in use for some minutes. But it takes 4 bytes a row, so tables that fitted a node's limit were refused. It [came back](a-crc-for-each-row.md). |
| A parity bit for each thing that a lookup reads | Chosen. It finds every single flipped bit for no memory. Of wider damage it finds half, and the scrub the rest. |

## The checks

| What | Check | Memory |
|---|---|---|
| A slot | A parity bit in its bucket | None: the sixteenth label was spare |
| A bucket | That label's last bit | None |
| A directory's entry, an extent's address, a table's view | A parity bit that was unused | None |
| A cached row | CRC-32C of the key and the row, plus the status | 4 bytes a row |

A slot's parity is taken from bytes that a segment's checksum has just covered, or that are being summed for the writers' digest. Nothing is stored, and no format changes.

The harder half is that nothing may give damage a fresh check. A bucket's check is changed by the difference, and never made anew. Rebuilding a page verifies each slot,
since a damaged ID would be filed under another key. Indexing staged rows, and moving a table, compare its digest. Retiring a version frees no slot that damage puts in doubt.

## Cost

`eece6ad`, and the same with these checks, ran alternately, three times each, on an otherwise idle AMD EPYC with 32 processors. The CRC in each slot was not timed.

```sh
time_gather 8 64 1 1024; time_gather 8 256 1 1024; time_gather 8 64 10 1024
time_deltas 500000 64 FOLDER
sheaf-bench generate kestrel k --scale 0.25
sheaf-bench run k --shards 8 --rate 2000 --calm --duration 6 --insecure
```

| | Before | With the checks |
|---|---|---|
| Gather, 400 rows of 64 B, newest version: ns an ID | 46.8; 50.9; 45.4 | 67.8; 64.7; 64.1 |
| The same, 256 B | 73.7; 81.6; 80.3 | 109.5; 101.0; 96.9 |
| The same, 4,000 rows of 64 B | 43.2; 42.3; 41.4 | 60.9; 52.9; 38.0 |
| The store's CPU for a rebuild of 500,000 rows, ms | 25; 30; 24 | 68; 49; 45 |
| For a delta of 5%, ms | 15; 20; 16 | 26; 20; 17 |
| Memory, times the rows | 1.525 | 1.525 |
| CPU for a request at 2,000/s: shard nodes, us | 415; 379; 399 | 415; 432; 371 |
| Clients, us | 271; 250; 276 | 280; 297; 249 |
| Routers, us | 184; 171; 186 | 179; 189; 173 |
| p99, ms | 2.35; 1.87; 2.42 | 2.19; 2.51; 2.04 |

The gather takes a quarter to two fifths longer, and the store's CPU for a staged rebuild doubles, since its rows are summed a second time. The medians for a whole request rose by up to 4%,
which is within these runs' spread. A cluster near its limit was not timed.

## The second check of a cached row

It was timed three times each way, alternately, on an overloaded machine, so the figures are rough. The first two rows are one thread's CPU at `-O2` to plan, answer and copy
2,000 IDs, all among 500,000 cached rows. The others are from the `dev` preset, with `--scale 0.02` and `sheaf-bench run k --shards 2 --rate 1000 --calm --duration 6 --insecure`; 30% of IDs were cached.

| | One check | Two |
|---|---|---|
| Rows of 64 B: ns an ID | 32; 45; 40 | 56; 65; 54 |
| Rows of 256 B | 61; 65; 65 | 94; 82; 80 |
| CPU for a request: clients, us | 379; 323; 343 | 439; 428; 336 |
| Routers, us | 106; 82; 102 | 107; 107; 83 |
| p99, ms | 6.7; 5.7; 6.2 | 5.9; 7.5; 7.2 |

A cached ID costs about 20 ns more, and a client up to a quarter more CPU. The first form did not prefetch, and took 153 to 265 ns for a row of 256 B. A cluster near its limit was not timed.
