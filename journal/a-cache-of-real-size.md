# A cache of real size

2027-01-07. Code: `src/control/cache_warming.h`, `src/engine/cache_filler.h`, `src/engine/cache_keeper.h`. Measured by `python -m bench.cache`.

## The problem

With 2.4 million rows of 256 B on three routers, hits fell from 0.94 to 0.02 or less at every cut-over. Clients moved to the new version within 0.3 s,
nodes required it after 0.6 s, and a router needs seconds to fill. A delta of 1% of the hot rows fetched all 610 MB again, and a pinned reader got no hits after 3 s.

## Decisions

None of the alternatives named here was built.

**The leader holds the version back, in its heartbeat replies.** Only it hears from every router. If each client waited for its own router, the first to move would
carry its floor to the others. A field in the catalog would cost every publish another write to etcd and to each node's disk, for a fact whose loss costs only hits. So
nothing is saved, and a node that loses the leader lets go. Caches of up to 4 MiB fill in 0.1 s, and cause no hold.

**The view has the version apart, as coming.** All that asks for the newest version stays right, and a view's order needs no new field. We missed one place that needs
an entry for every version, the path chooser, and routers aborted on the first real cluster, though the unit tests passed.

**Rows are compared by checksum.** A list of a delta's IDs would be 1 GB for 5% of 2.4 billion rows, more than the cache. A checksum costs 17 bytes on the wire instead
of 265, holds across any two versions, and checks the cached bytes too. The node still reads the row. `kestrel`'s deltas change every hot row, where this is pure loss, so 32 rows of
each table decide. Unchanged rows of a changed table are copied, not shared, since a part is one array.

**One older version has a cache, beside `cache_bytes`.** Dividing the bytes by traffic would rebuild the large cache whenever a pinned reader came or went. A version with no
cache gets one once it has cost as many rows as a fill would, so one lookup starts no fill.

**A new router keeps a borrowed list until its own has seen as many IDs.** Before, only a settled list was kept, and settling takes minutes at this size.

**Ranking is a counting sort,** with no array of millions of pairs beside the list.

## Measured

Single runs of `-O1` builds, 12 x 3 with TLS, at 1,200 requests/s. **The machine was overloaded by other work**, with a load average of 60 to 150, and
at times the cluster had only eight shared cores. The last column is a shortened run of the same cases. No answer was wrong.

| Worst 100 ms of the worst router; steady is 0.92 to 0.94 | Before | After | After, again |
|---|---|---|---|
| Every row changed | 0.02 | 0.91 | |
| A replica paused for 15 s | 0.00 | 0.91 | |
| A whole shard, of 12, paused for 15 s | 0.00 | **0.49** | 0.87 |
| A router just restarted | 0.00 | **0.00** | 0.92 |
| 1% changed, with half of the readers pinned | 0.00 | **0.10** | **0.74** |
| Fetched for that delta, MB | 610 | 571, by a router that was still filling | 33 |
| All pinned to a version whose cache had gone, 8 s later | 0.00 | 0.38 to 0.81 | |

Those in bold miss the aim of 90% of steady. Our guess, not checked, is that starved fills outlasted the hold. A chunk that times out also counts as tried, so a router
may call itself filled with holes. A quiet machine has to settle it.

**Memory misses its aims** of 1.3 and 2.4. A router's resident memory, above an idle router's, was 1.5 to 1.6 times `cache_bytes`, and 2.6 to 2.75 in a cut-over. Before, it was 1.43 to 1.7 and
2.6 to 2.75. The parts take 1.06, the counters 0.14 and the list 0.06. The rest is heap: buffers for lookups, and what ranking and choosing allocate.

**Storms are not shown to meet 0.5 s.** A storm counts as absorbed after the last 100 ms in which the nodes served over a fifth of its IDs. Of 30 storms, moving every 2 s, two thirds of them
with the controllers down, 16 met it, and the others took up to 1.9 s. That measure also counts other fills and the catching up after a stall, which we did not separate. The way
that surges are found did not change.
