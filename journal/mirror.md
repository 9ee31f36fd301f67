# A second region

2027-01-10. Code: `src/mirror`, `src/control/copies.h`, `src/control/mirror_calls.h`, `src/client/source_floor.h`.

## The problem

A model tester published to two clusters, and left one delta out of the second. Both then had the same metadata, 1,001 rows differed, and no command showed it.
Catching up moved 235 MB for 136 KB of changes. A publisher across the link sends each row three times, and a version's number means nothing in the other cluster.

Unless a table gives numbers, only its chosen option was built, and the others were reasoned about.

## What crosses the link

| Option | For a small delta | Verdict |
|---|---|---|
| Replay the trainer's deltas | The changed rows | It needs a log that nobody keeps, and says nothing of rollbacks or erasures. |
| `export --since`, then `publish --delta` | 32 bytes for each row of the model, in the source's region | Far too slow for a version a second, and it needs a process on each side. |
| The copy's nodes fetch from the source's, as in a repair | The changed rows, once for each replica unless they relay | It needs equal plans, and one authority. |
| **The source's nodes scan the difference of two versions** | The changed rows | **Chosen.** Repairs had that scan already. It skips the index pages that the versions share, and any replica can take it over. |

It works across deltas, rollbacks, erasures and rebuilds alike, so the mirror never asks what kind of version it has met. It needs the base to be retained, in the same places.
Otherwise the mirror joins both clusters' checksums of rows with the export's code, at 16 bytes a row, and looks up what differs.

The nodes first count the difference. That costs a round trip, and tells how much memory to reserve, how many parts to make, and whether the table changed everywhere.

**A wrong guess.** With no base, I first sent a table whole if the source had replaced it since. But the catalog cannot tell a rollback that a delta has followed from a rebuild, and a `--diff` looks like one too.
Now one chunk from the middle of the table is looked up in the copy. The first chunk would not do, since the lowest IDs may be the busiest.

## Where the state is

| Option | Verdict |
|---|---|
| A file beside the mirror | It can disagree with the copy after any crash. |
| Reserved keys in the metadata | No new format, but users could overwrite them, and the two metadata would differ. |
| **A field of the copy's manifest** | **Chosen.** It commits with the rows, and reaches readers in their views. |

The mirror judges the copy's current version, and names it as its draft's base. The leader aborts that draft after any other version, and commits it only if one checksum over every table's name, shape and digest equals the source's.
So a mirror that wakes from a pause, or has a bug in its scans, can waste work and do nothing worse.

Later versions inherit the source with a mark that they have changed it. That gave failing back for nothing: if the source's version follows on from the very version that the copy has, no change is lost, and no flag is needed.
Two mirrors that face each other make no versions.

A publish to a copy is allowed, since that is how one fails over.

**A wrong choice.** I first let a delta with no base onto a copy, to make failing over easy. A model tester then retried an earlier delta there, with its key, as a scheduler would after an outage. It undid a later one, since keys stay in their cluster.
Carrying the tables' save times would stop sealed files only, and not a delta that follows one which the copy never got. So each copied table's next delta must name a base, as after a restore. Once one has, an older retry passes again.

## Retry keys

A base on the first delta left a hole: after it, a retry of a delta that only the source had taken applied again. So the keys now travel.

| Option | Verdict |
|---|---|
| One time for the model: whatever was saved before it may have been published | Arrays have no time, and they are what an online trainer sends. A queue of deltas under one seal would be refused from its second on. |
| The keys' short hashes, as spent keys | A retry gets a conflict where its source said "done", and files with no key still pass. |
| **The source's records of keys, entered under the copy's version** | **Chosen.** The copy then judges retries and reruns with the code that it had, and its pages keep them. A retry returns the first version of the copy that was made after it. |

Each answer to the mirror's watch has the last 16, so a mirror that keeps up makes no further call. One that is further behind fetches up to the catalog's 2,000. Earlier files are refused by the source's time for forgotten deltas, but earlier arrays pass.
Keys of rollbacks, rebalances and versions that are still held stay behind: their retry would report a change that the copy never made.
At first a held version's key stayed behind for good, and a model tester's rerun of hold and promote undid a later delta. It now travels with the promotion, if that is retained or among the last 50 outcomes.

Two rules had assumed one key for each version. A page of keys could end within a version, and lose the rest. And "the last delta may be sent again" went by the number, so it excused every delta of a skipped stretch.
The mirror's own key takes a place too, so a copy remembers as few as half as many of the source's.

## Erasures

The version records the source's mark of its list. When that changes, the mirror sets the copy's list in the draft that brings the rows, so a copy that takes over still leaves those IDs out.
Setting the list under `--overwrite` would have lifted whatever only the old source had erased before it failed, which is the usual state when failing back. That is refused until the new source has erased them too.

An erasure that reached a successor which is a copy ended in `unknown_outcome` for ever, and skipped the successors after it. Succeeding with a notice would have left a user's rows served behind an exit code of 0.
So it now does all the others, and fails with `conflict` until the copy's list has the IDs.

## Who says what is current

Views come from nodes, may be stale, and have no digests. A status costs a roll call of every node, and lists every version. So there is one new call, which a leader answers only with proof, and holds until the version changes.
It also keeps the mirror's base and target from retiring.

**A fault that the outside record showed.** Each mirror first kept four versions: its base, its target, and the two newest that it had heard of. A model keeps eight for readers, and a new leader honours the last one's for 30 s.
After a restart of the source, two mirrors lost their bases in a cut of 3 s, and compared checksums. No answer was wrong. Each now keeps two, which the grace of a replaced version allows.
A run of 60 faults still lost targets, so mirrors may now keep 24 in all.

## Sharing a large version

| Option | Verdict |
|---|---|
| `--share I/N` | A dead process's share stays missing, and the chart would need a StatefulSet. |
| A key derived from the version, and random parts | Parts cross twice, and a dropped model's keys cannot be used again. |
| **One open draft, whose parts the copy's leader deals out for 4 s at a time** | **Chosen.** A claim is only in the leader's memory, and only saves work. |

So a second follower doubles no rows, and a restarted one keeps the finished parts.
At 70 ms and 200 MB/s, 14 MB must be in flight, and a connection's default buffer holds 4. Each process therefore carries eight parts, each on its own connections and with three chunks under way.
A source of few shards is cut into stripes of chunks, which share one sorted list on the node. Slices by hash would each have listed the table again, and a node keeps only four lists.

## Measured

`bench/mirror.py --rows 6000000`, at -O1, with everything on 24 quiet cores and one disk: 2 x 3 nodes to 3 x 3, with TLS, in eight tables of 256 B a row.
Packets are held for a round trip of 70 ms, at an MTU of 1,500 and with no loss but a full queue's. Each line is one run.

A whole copy is 1,584 MB with its IDs, so a link of 200 MB/s needs 7.9 s.

| Processes x streams | Seconds until 1%; half; 90%; 99% had crossed | Until the command returned | Of the link |
|---|---|---|---|
| 1 x 8 | 1.4; 5.6; 9.0; 10.5 | 11.3 | 70% |
| 1 x 8 | 1.8; 5.8; 9.3; 10.2 | 10.9 | 73% |
| 2 x 4 | 1.1; 5.4; 8.8; 9.7 | 10.4 | 76% |

From 1% to 90% the link is 92 to 94% full. Before that come handshakes, the nodes' sorts and TCP's slow start, which were not timed apart. The two processes moved 852 and 732 MB, so no row crossed twice.

It then followed 40 deltas of 14,000 rows, one a second, and skipped none. From the start of a publish until a ranker of the copy read it took 1.14 s typically, and 1.51 s at worst.
TCP carried 1.03 times the changed rows' bytes, both ways, of which the IDs are 0.03. Tiny deltas, many shards and a copy with many rankers, whose grace is longer, were not measured.

On eight cores at a load of about 100, a whole copy reached 10% of the link and the lag was 5 s. The source itself then took only 0.65 deltas a second.

Release 0.3.0 ran again at -O1 on eight cores that other work shared, so only roughly. Two whole copies, on tmpfs with two or three cores taken, reached 54% and 60% of the link.
With `--rows 400000` at a load of over 200, it followed 30 deltas, one a second, and skipped none: 1.05 s typically, 1.76 s at worst, and 1.03 times the changed bytes.
An optimised build of `a43e8ae2` then ran once with the defaults, on 24 quiet cores. **A whole copy of 2,112 MB took 13.4 s, which is 79% of the link.** It followed 60 deltas and skipped none: 0.71 s typically, 1.09 s at worst, and 1.03 times the changed bytes.

## The outside record

`tests/checker/mirrors.py --seed 1 --rounds 60` kills, pauses and cuts off two followers and both clusters, whole or in part, beside deltas, rebuilds, rollbacks and erasures. Its source retires versions after a second.
Neither run broke a promise, and the copy caught up whenever it was awaited. A run between them ended early, since I rebuilt its program under it.

| Versions that mirrors may keep | Published; seen on the copy | Answers | Attempts that met a retired version | Catch-ups by checksums |
|---|---|---|---|---|
| 8 | 446; 205 | 42,880 | 12 | 7 |
| 24, and the newest while idle | 463; 250 | 43,838 | 1 | 1 |

Seed 2, with 35 faults and 22,348 answers, broke none on the final code either. Nor did seed 3, with 40 faults, 250 versions and 23,350 answers, once retry keys travelled too. The two changes were not measured apart. The record has no wiped disk, restore or accepted loss: only unit tests show that a mirror then refuses.

## On real pods

`tests/kubernetes/mirroring.py` has the chart's mirror follow a cluster with another authority: a whole copy, and then a delta and an erasure after its pod was deleted. It then empties `mirror.models` and publishes.
It passed on its second run, as one of seven steps of `make test-kubernetes`. In the first, the source's certificate covered only `default`. The mirror said so and exited, and the manual now says whose rights it needs.

## A floor in the source's terms

| Option | Verdict |
|---|---|
| The copy takes the source's numbers | It would break the copy's own numbering and proof, and models share one series. |
| Each call carries the source's floor | A new field in the read path, for something that happens once in an outage. |
| **The client turns it into a local floor, from its view** | **Chosen.** Afterwards a lookup pays two atomic loads. |

**A wrong choice.** At first a lookup failed at once while the view had no such version. But a client that stands by is idle, and its view is as old as its last poll.
So its first lookups after a fail-over were refused by a copy that was current, even after `sheaf mirror` had returned. The test had retried until one passed.

| While the view has no such version | Verdict |
|---|---|
| Wait for a later version, as for a local floor | If the copy does lag, each lookup takes up to a second to fail, and asks every node. Not built. |
| **Send the lookup, which learns the current version as any does, and judge the floor afterwards** | **Chosen.** If it is met, the lookup is repeated with the local floor, which happens once in a fail-over. If not, it fails after one round trip. |

## A new shard count in a rebuild

`publish --shards` uses a rebalance's seating and a rebuild's upload. Deltas used to wait while any draft with a new plan was written. A rebuild with no base overwrites them whatever its plan, so they now go on.
It needs the admin right, since it takes spares. Unlike a rebalance, it does not park the shares of nodes that are too full.
