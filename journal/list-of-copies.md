# Versions share their layers, and the list of copies is a base and edits

2027-01-10

**Problem.** A model tester sent one-row deltas to 1,500 tiny tables, and all three replicas were killed in containers of 256 MiB at about the 34th. So were nodes with 500 tables and 32 kept versions.
Each version spelt out each table's 32 or more layers, at about 120 bytes each, and every seal, drop and compaction copied and encoded all that. [A small delta's writes](a-deltas-writes.md) have the same cause, and a version every second would make them constant.

## In memory

Only the last was built.

| Option | Verdict |
|---|---|
| An array that a chain extends in place, as a Go slice does | The least change, since the sweep reads spans. But each fork copies the array, and with many writers every version is first sealed on another base. The square would be back. |
| An array of pointers to shared layers | 16 bytes for each layer of each version: 200 MB at 4,096 tables and 42 versions. |
| Links from each layer to the one below | **Chosen.** A version costs only what it adds. Reaching a layer is a walk of a few dozen steps, and no lookup does it. |

A compaction translates each version's chain by itself, and so does reading format 1. Both would undo the sharing, so a `ChainPool` restores it.
Records are immutable and shared too, and each knows its segments. So a step of upkeep no longer visits every layer of every version.

## On disk

Again only the last was built.

| Option | Verdict |
|---|---|
| A log that is appended to | The fewest bytes, and one sync for a drop. But a damaged last record looks like a torn one. A confirmed copy would vanish in silence, and its segments would be deleted. |
| A file for each copy | A missing file is as silent. A compaction could no longer commit with one rename. |
| A piece for each change, named by a small head | Two more syncs for every seal. |
| One file with the edits since a base, replaced whole | **Chosen.** The usual write has the same syncs as before, and the rules for a lost, unreadable or doubtful list stay. Bytes grow with the square root of the list. |

The base is a segment without rows. So it is checked, kept for a lost list, counted and removed as any segment is, and a full disk refuses it as it refuses rows.
Each write first checks the base. Otherwise a seal could be confirmed on top of damage that rewriting the whole list used to mend.

A node writes format 1 until its stored catalog is at level 5, so that it can go back to 0.2.0. Until then a write still spells the list out in passing.

## What else grew

| Structure | Now |
|---|---|
| A sweep's indexes, surveys and runs, at about 700 bytes a layer | Chains are merged sooner where many are long: at 11 layers for 1,500 tables, and at 32 for up to 512. Drafts must leave room for the rest. |
| Chains, while a draft is always open and upkeep yields | Long chains make a sweep overdue, and each chunk that is written then owes it work. |
| A draft's notes, at 1 KB for each writer and table | 72 bytes for each batch, and one shared, encoded tally. With the seal's index that is counted as 280 bytes and the name. |
| Finding a table by name, in each seal, fetch and scrub | A binary search. The seal also compared each new chain with every table of every copy. |

Batches are counted as they come, and not as parts times tables when the draft begins. Ranks that each hold a few tables are common, and would be refused for nothing.

The room for upkeep is demanded when a draft opens, and is not counted as held. The ledger learns of uncounted memory only above what is counted, so a standing promise would hide as much growth.

## Results

One run each, with one shard of three replicas, on a machine that was busy with other work. The peak is the highest of the nodes' resident sets.

| Load | Container | Before, by the tester | Now |
|---|---|---|---|
| One-row deltas to 1,500 tables | 256 MiB | Killed at about the 34th | 65 deltas, none refused; peak 148 MiB, 31 MiB of disk |
| The same to 500 tables, with 32 versions kept | 256 MiB | Killed | 163 deltas, none refused; peak 180 MiB, level from the 80th |
| 512 parts of 600 tables | 256 MiB | Killed | Published; peak 177 MiB |
| 1,024 parts of 1,000 tables | 1 GiB | Killed | Published; peak 499 MiB |
| The same | 256 MiB | Not run | Refused, with the cause; peak 201 MiB |

The changes were not measured one by one.

**A wrong guess.** The tester's two scripts passed, and 32 kept versions still killed a node, at the first merge. An edit took the record's former self for its nearest relative, since the two differ in one segment.
But that is near the start of each chain, so every later layer was spelt out again, for every version. A record that changes is now nobody's relative until it is rewritten.

## Left

The witness record and the spare catalog are still written whole. A segment with a very long index is not rewritten for that alone, so its room stays reserved.
