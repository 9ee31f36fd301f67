# Recording marks and restores

The [mark](../docs/use/lookups.md#answers-in-doubt), [cold starts](cold-starts.md) and stamped restores were judged by a recorder that shares no code
with the checker, and is not kept.

## What was recorded

Twelve C++, Python and gRPC readers used every path, caches, snapshots, partial and pooled answers, `Describe()` and `ListModels`, while three models were
published, rolled back, held, discarded and dropped. Ten recordings, of 1 to 6 shards, had 160 rounds of faults, 2,901 versions and 1.84 million answers.

Besides kills, pauses, cuts and wipes, a zone was cut off with its readers, or slept through publishes and then was all that answered. Disks and etcd were
restored unannounced and by the runbook, twice over, and as a rehearsal beside the live cluster.

No answer had a wrong byte, no reader went back, and no number was given twice. All 6,022 stale answers and 1,343 from removed versions were marked.
None of 120,000 was marked while one replica or one router was paused or dead. The last recording, of six minutes after the fixes below, broke no rule.

## What it found

**A router vouched for a lost history.** After an unannounced restore, the leader took an epoch that the lost history had had too. A running router's view
outranked the restored one and met the lease's terms, so it served forfeited rows unmarked until the next publish. A scripted run then showed a model
described unmarked after its drop had returned, since a drop makes no version.

| Option | Outcome |
|---|---|
| Draw a high epoch at a cold start. | Not built: epochs order catalogs, so it would change which history prevails. |
| Raise the view's sequence to the fresh number. | Kept, so that two histories share no revision. Alone, it left `ListModels` unmarked, and it trusts the clock. |
| A node says when the asker's view outranks its own, and that answer bears out no lease and no list. | Kept. Before, "nothing newer" passed for "the same". |

**A snapshot described a later model of a dropped one's name,** three times. A second opinion brought the new view after the check for the drop.

**A healthy cluster marked a description,** once: the snapshot's version retired between its view and its confirming lookup. That is now an error.

## Seen, and left

- For a second after every node has stopped, a router's lease still vouches for cached rows, which a restore may be about to forfeit.
- After most nodes were paused, a few answers were marked in the 3 s that a woken node doubts itself.
- Failures bear no mark. A cut-off reader can get `unknown_table` or `version_unavailable` for what has since been published.
- A stamped restore fails lookups until step 6 of the runbook, and a left-out witness holds that up until it is wiped.
- A client of two routers lost a 3 s lookup when one was paused just after the other had restarted. Only a closed connection hurries the other dials.
