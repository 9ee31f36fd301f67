# Every node has the whole list of erased IDs, and each seal applies it

2027-01-10. Code: `src/control/erasure_rules.h`, `erasure_book.h`, `src/shard/erased_shelf.h`, `src/store/local_store_filters.cc`.

**Problem.** A model tester deleted one user. That aborted a running delta, and the next rebuild brought the user back, as did a rollback. An erasure must outlast anything that a later version can be made from, at no cost to lookups.

## Where the rows are taken out

Only the last was built.

| Option | Verdict |
|---|---|
| At each lookup | It costs every lookup, changes existing versions under caches, and leaves the bytes and checksums as they were. |
| In the publisher | It misses drafts that began earlier, rollbacks, promotions and 0.2.0's writers, and shows the list to every trainer. |
| As rows reach a node | It misses the same drafts and rollbacks, and the writers' tallies would no longer match. |
| **At the seal** | **Chosen.** Every version passes through one, and a draft that is overtaken is sealed again anyway. The deletes are one more layer, so loading, repair and compaction know nothing of them. |

## Where the list lives

The first guess was rows of a hidden table, which shards would replicate, repair and move for nothing. It failed on paper, because the list belongs to the model and rows belong to a version.

| Option | Verdict |
|---|---|
| A hidden table, placed like its own | A rebuild may choose new lanes, a rollback may go to another plan, a successor has its own, and a table may return in another class. Each would need a rebalance of the list in the middle of its draft. A lost shard would take its part, so the rebuild that mends it would bring those users back. |
| A hidden table, whole on each shard | A new shard, a successor's nodes and a wiped shard have no base to carry it from, so it needs a fetch of its own after all. And 50 files go through a manifest's tables. |
| A hidden model | It takes version numbers, needs lanes before a cluster can grow, and must be kept out of views, metrics and status. |
| In the catalog | 8 MB in each of 40 saves a second, and in etcd. |
| **Pages that the catalog names, on every node** | **Chosen.** No plan matters, a successor inherits by copying names, and any one disk has it all. They travel in heartbeats, as [pages of keys](a-days-keys.md) do. |

The price is 8 bytes an ID on every node, and that the leader sends a new list to each: 4.3 GB for a million IDs at 540 nodes, or 22 s at its pace of 200 MB/s. That is arithmetic, and was not run.
New IDs are merged with the last pages while those are at most twice as long, up to 32,768 IDs. So a small erasure usually sends a few hundred bytes, and a million IDs are about 40 names in the catalog.
Each page has a random salt. Without one, the checksum of a page with one ID would be that ID in disguise.

## What was not obvious

- **A diff.** It sends no row that it has seen served. If an erasure removes one meanwhile, nobody has that row to add to the checksum of the whole input, and the commit would fail. So a diff is sealed on the version that it compared with. That is also right if the ID is lifted again before the commit.
- **A rebuild's second seal.** The store finds a table that it has already built by its chain of layers, and the layer of deletes hid it. The table would have been built twice, in twice the memory. The draft now keeps it as it was before the filter.
- **A model with only held versions** is the usual state of tomorrow's successor, and has no version to erase from. A held copy for each erasure would never retire. So there the list changes with no version, once two replicas of each shard have the pages.
- **A lost list** stops its model, since going on would serve erased rows. The way out is to lift the table, which at first made a version like any erasure. The simulation's restores of mixed disks lost the current version too, so the lift needed a rebuild and the rebuild a lift. Such a lift now makes no version.
- **Successors**, as a model tester found. Dropping a model cut the chain between its neighbours, and lifting a whole table also lifted what only a successor had erased. Both brought a user back. The chain is now joined, and a lift passes on only its own model's IDs.
- **No retry key.** A key must be refused for other IDs, which needs their fingerprint in the catalog, and 32 bits are enough to find one small ID. Repeating an erasure is harmless instead.
- **An export needs no controller**, so nodes answer for the list too.

## Rough times

From Python at 2 x 3, at `-O1`, on eight cores at a load of 70 to 100, with rows of 64 B. Two models of a million rows were timed alternately, three to seven times. The list had a million IDs, of which 1% had rows.

| Median; worst | Seconds, no list | With it | A node's CPU in ms, no list | With it |
|---|---|---|---|---|
| A delta of 100 rows | 0.27; 0.39 | 0.26; 0.53 | 9; 14 | 9; 15 |
| A delta of 100,000, while that searched the table for the whole list | 0.45; 0.49 | 0.89; 1.04 | 35; 49 | 103; 133 |
| The same through its own IDs, in a later run | 0.26; 0.39 | 0.31; 0.43 | 52; 62 | 63; 65 |
| A rebuild | 1.2; 1.4 | 1.7; 1.9 | 126; 164 | 231; 232 |
| Erasing one ID, with the search of retained versions | 0.53; 0.81 | 1.4; 2.7 | 18; 32 | 82; 150 |

So a delta now goes through its own IDs unless it is longer than the list. Rebuilds and erasures still look up every listed ID on every node, at about 70 ms a million, though only one shard can have it.
Erasing a million IDs that all had rows took 1.6, 1.6 and 3.6 s, and 3 million more 8.9 s once. A rebuild of which five rows in six were erased once took 11 s against 1.9, but not alternately, so we suspect the load. Timed alternately four times, it took 0.69 s against 0.65, and 367 ms of a node's CPU against 236.

## Checked

- The simulation ran 890 seeds from 11,000,000, on builds of the last hour, with no wrong row. Three planted bugs were caught by 22, 1 and 4 of 105 seeds.
  One seed, 11000629, did not heal. Before any version or erasure, `init` ran twice with etcd lost between, and a node was killed while it wrote. It then [asked for an empty disk](bugs/mark-alone-binds-empty-folder.md).
- The outside checker made 14 erasures and lifts among 129 faults, with no network faults, and checked 25 million IDs. A shorter run had those too.
- An upgrade was tried only among stand-in nodes. No real cluster had more than a few shards.

## Replaying deltas on a rebuild

`--replay-since N` uses the same last step of a seal. Keeping the deltas themselves would need a log that compaction leaves alone, and that repairs copy. So each node takes the difference between N and the current version, as it does for a peer, and adds it as a layer.
That needs N to be retained. It also differs from a log in one way: a row that is again as it was in N, or absent from both, is left to the rebuild.

## Full disks

The outside checker, with sick disks and erasures together, broke two promises. No row was wrong.

- **An erasure never ended.** A node that could not write a page went on reporting its copy as under way, so the commit waited for an hour's limit, and every later draft behind it. It now reports the write's failure, which aborts the draft as a failed seal does.
- **A rollback failed,** if its version had rows that were erased since. The room that a node keeps was only for records, and the layer of deletes is a segment.

| Option for the rollback | Verdict |
|---|---|
| Keep the deletes in the list of copies | A change of format, and a million IDs would be rewritten with it. Not built. |
| Let any seal take the room | Deltas would use it up, and then no record could be written. Not built. |
| **Lend the room to a rollback's seal, and size it for the list** | **Chosen.** It costs 16 bytes of disk for each erased ID, on every node. A segment is refused if too little would be left for the records, so two rollbacks that delete the whole list fit, or dozens of small ones. |
