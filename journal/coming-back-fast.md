# A large node's restart and repair

Code: `src/store/loader.cc`, `src/store/table_stream.cc`, `src/shard/fetch_schedule.h`.

**Problem.** A restart used one core and 15% of the disk's rate: it read every ID twice through the page cache, and served nothing until every retained version was loaded.
An uncapped repair got 3% of the link's rate. It asked one peer for one chunk at a time, so a round trip or a slow peer set its pace.

| Change | Why this way |
|---|---|
| A large table is read once, newest layer first, with direct reads | Its digest gives the row count, so no first pass need count. A table that repeats IDs takes the old builder. |
| Up to 16 threads load tables, and up to 8 index one | They divide the index by the keys' first bits, so no page is shared or locked. |
| Current versions are served first | Versions that share rows with them load at the same time, since that would cost far more later. |
| A repair asks every peer, for up to 8 pieces each | Pieces are positions in ID order, so any peer can send any. A peer must sort a table first, so each keeps to its own tables. One that is four times slower rests. |
| The source lists rows in the slots' order, and sorts by radix | Listing and sorting were most of its cost. |

## Measured

`bench/recovery.py --gb 0.7 --rate 300 --duration 8`, at `30c1fae` and `e7b9e28f` in turn. **The 32-core machine was shared,** with a load average of 51 to 112, and the last new run had only 8 of its cores.
Loading runs at low priority, so these times say little of the hardware's limit. No answer was wrong.

| 700 MB | Before, s | After, s | Lookups on time before, % | After, % |
|---|---|---|---|---|
| Restart, with the process's start | 1.55, 1.49, 2.70 | 0.44, 0.31, 0.41 | 100, 100, 100 | 100\*, 100\*, 98.70 |
| Uncapped repair | 5.65, 8.55, 7.44 | 5.23, 2.69, 7.29 | 100, 100\*, 99.74 | 99.96, 99.96\*, 99.70 |
| Repair at 210 MB/s, with the peers delayed 5 ms | 10.82, 11.03, 17.04 | 4.33, 5.53, 4.89 | 100, 100, 99.59\* | 99.64, 98.96, 99.92 |

\* The benchmark called the run void.

- The restart reached 38 to 39% of the rate of plain direct reads, against 5 to 10% before. The aim was 60%. Those reads ran at 4.3 to 5.8 GB/s, so the virtual disk probably answered from its host's cache.
- The uncapped repair reached 96 to 260 MB/s. The aim of 1 GB/s is not shown, and the old and new ranges overlap.
- The delayed repair reached 60 to 77% of its allowed rate, against 20 to 31%. That includes starting, finding a peer and sealing.
- Lookups missed more often with the new code, and two of its nine runs were under 99%. A faster load takes more cores at once, which may be why. These runs cannot tell that from the other load.
- An earlier run of the new code took 0.60 s to restart (99.62% on time) and 1.64 s to repair (100%, void). Its third step failed, since the script had not entered its network through `sheaf-faults`.
- With one peer's link at 8 Mbit/s, eight repairs of 61 MB took 1.3 to 1.7 s. From that peer alone it would take a minute.

The changes were not timed one by one.

## Why serving early is safe

- A call names a version by its identity, and a half-loaded node first compares each copy with the catalog's checksum. An old disk can lack a version, but cannot pass one off as another.
- The node shows no view, and does not say that it is serving, until it has compared its catalog with another server's.
- To the leader, its peers and `/ready` it is loading until every copy has been read. So it counts for no publish and no `safe-to-stop`.
- A repaired table counts only once its digest matches, whatever order its pieces came in.
