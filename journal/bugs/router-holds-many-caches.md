# A router held more copies of its cache than it had room for

**Found by** a model tester, as [a peak of 215 MiB](cache-after-connections-kills-router.md) in a router of 256 MiB. A second tester got one of 512 MiB killed, with many connections and a delta each second.

**Cause.** In a memory cgroup, the router's use moved in steps of exactly one cache: 89, 151 and 220 MiB. The budget was for two copies, of the older version and the newest.
But a new hot list rebuilds the newest beside its old parts, and the older one stays for 3 s, or as long as a snapshot reads it.

Reading on, we found no bound at all. A lookup keeps the cache that it began with, so each one that waits for a silent shard can keep another copy.
With one such lookup a second and hot rows that drift, the router was killed within 5 s.

**Fix.** The budget is for three copies, and no rebuild begins while more than two are held.

| Option | Outcome |
|---|---|
| Rebuild only when the older cache has gone | Rejected. A pinned reader would freeze the newest cache. |
| Drop the older cache for a rebuild | Rejected. A pinned reader would fetch it again after each. |

**Cost.** A cache that its router's memory limits is a third smaller. While lookups keep two old copies, it does not follow the hot rows.

**Tests.** `LookupsThatKeepTheirCachesStopItAtThreeCopiesUntilTheyEnd` and `ARoutersCacheIsBudgetedForThreeCopies`.
