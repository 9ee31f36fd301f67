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

**Rows are compared by checksum.** A list of a delta's IDs would be 1 GB for 5% of Kestrel's rows, more than the cache. A checksum costs 17 bytes on the wire instead
of 265, holds across any two versions, and checks the cached bytes too. The node still reads the row. Kestrel's deltas change every hot row, where this is pure loss, so 32 rows of
each table decide. Unchanged rows of a changed table are copied, not shared, since a part is one array.

**One older version has a cache, beside `cache_bytes`.** Dividing the bytes by traffic would rebuild the large cache whenever a pinned reader came or went. A version with no
cache gets one once it has cost as many rows as a fill would, so one lookup starts no fill.

**A new router keeps a borrowed list until its own has seen as many IDs.** Before, only a settled list was kept, and settling takes minutes at this size.

**Ranking is a counting sort,** with no array of millions of pairs beside the list.
