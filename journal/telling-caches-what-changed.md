# Caches are told which keys changed

2027-01-10. Code: `src/model/changed_keys.h`, `src/hot/change_book.h`, `src/cache/cached_rows.h`.

## The problem

For each version, a reader [compared every cached row](a-cache-of-real-size.md) of the changed tables with the nodes, and copied it into a new part. With 120,000 rows, of which 500 had changed, that took a ranker 100 ms of CPU and 1.2 MB.
A version every second would cost 2,500 rankers 250 cores, and by calculation the nodes would read almost half as many rows for caches as for lookups. Both halves had to go: the comparing, and the copying.

## Who knows what changed

Only the chosen options were built.

| Option | Verdict |
|---|---|
| The writer lists its IDs, and the catalog or the leader carries them | 800 KB a version through etcd. It says nothing of a rollback, and trusts every path that can change a row to say so. |
| A node notes a draft's IDs as it seals | A repaired or restarted node has no note, and a rollback has no draft. |
| **A node compares its two copies when asked** | **Chosen.** Versions share their index pages, so that reads little more than the changed rows, and it does not matter how either copy came about. |

The node also takes the old rows that it found out of the old digest, and adds the new. The result must be the new digest, so a list that misses a row is never sent, whether a bug or a flipped bit caused that.

| What a client gets | Verdict |
|---|---|
| The changed IDs that are hot | The shortest. But a client's parts come from lists of different ages and routers, so exactness would rest on the router remembering them all. |
| The same, by a filter of the client's cache that the router keeps | State for every client, and 5 million probes a version in each router. |
| **32 bits of each changed key, of all tables in one list** | **Chosen.** It has no state, lists add up by concatenation, and it shows no ID. It is 400 KB for 100,000 rows, where a ranker's lookups bring 100 MB a second. |

Each router asks one node of each shard, and one shard first, so a large delta or a rebuild is found out at the cost of one node. A laned table is asked of one lane.
The first draft let each node list all its tables, which would have repeated a laned table's keys for every lane.

## Why no row is stale

1. A step is between two versions that are named by identity, have the same tables, and place the changed ones alike. It counts only once every shard has answered.
2. A reader that skipped versions gets the sum of whole steps from exactly its own version. If the router never saw that version, it gets nothing: a key may have changed there, and back again.
3. A new part keeps a row only if its key is not in that sum. A missing ID is a row like any other, so one that is added is fetched.
4. In every other case, which includes a server of 0.2.0, the reader compares all its rows as before.

A rebalance changes no table's content, and so asks nothing. A rollback is a step like any other. A part's hour of life carries over to its successors.

## Sharing the other rows

| Option | Verdict |
|---|---|
| Copy the part, and keep its hash | 31 MB a version for a ranker, and 600 MB for a router. |
| Changed rows go to the second, small part | Every miss probes twice, and it fills up and must be merged. |
| Two or three copies, of which the idle one is brought up to date | No change to lookups, but it doubles the memory for good, and eight versions a second have more alive at once. |
| **Each version maps the hash's slots to places in one block** | **Chosen.** It costs 4 bytes a row for each version, and a lookup one more load for each ID, only once a part has followed a delta. |

A changed row gets a spare place, and its old one is reused once the last part that had it is gone. So a steady stream copies no row, and its memory is level.
A part at first has a spare place for 16 rows, whose memory is touched only when it is used. The timed runs gave small ones one for 4, which broke a test of the cache's budget. If those run out, the changed rows go uncached until the part is made anew, which the cut-over waits for.
We began with one for 64, and then 8, to save memory. But 40 tables ran out one by one, and each time all rankers looked over their whole caches together, which took most of their upkeep's CPU.
Each slot also keeps its ID, 8 bytes, since a row that has not come yet must still be fetched later.

Two things in the keeper assumed rare versions. Each one voided the rebuild in progress, so a router would never have followed its hot list again: a finished part is now patched with what it missed.
And only two versions had caches, though readers may be on a third while the grace lasts.

## Result

A ranker with 120,000 rows of 64 B spent 5.8 ms on a version of 100,000 rows, of which about 1,300 were in its cache, and 2.7 ms on one of 1,000. That is all the CPU of its upkeep thread, less a calm run's, in [single runs of `online`](a-short-grace.md#first-results).
It includes fetching the view, but not the engine thread's work for the fill. The 100 ms were measured with rows of 256 B, by another program.

## Planted bugs

| Bug | Caught by |
|---|---|
| A reused place keeps its old key | `CachedRows.EveryLivingPartKeepsItsOwnRowsWhilePlacesAreReused` |
| A part that versions overtook is not patched | `CacheKeeper.PartsThatVersionsOvertookAreBroughtUpToDate` |
| A reader that skipped a version lacks one step | `ChangeBookTest.SkippedVersionsGetEveryStepOfEveryShard` |
