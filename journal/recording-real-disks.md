# A record through power cuts, failing disks, restores and upgrades

A model tester who wrote none of the code recorded `50b1e735`, and checked the record with a checker of its own. The earlier records had process and network faults, and few on disks.

| | |
|---|---|
| Runs | 14, of 4 to 7 minutes, on 1 to 3 shards, on four overloaded cores. Two were on XFS. Four were rolling upgrades from `cb1553f8`. |
| Faults | 278, of 65 kinds, with power cuts, full, dead and damaged disks, and 8 restores |
| Checked | About 2.5 million answers of C++, Python and gRPC readers, 2,558 versions, and 40 exports from surviving nodes |
| Promises | 81 of the 261, many only in part |
| Not tried | Go and Java, old clients, clocks, hosted shards |

No answer was wrong, and no unmarked one was stale outside a restore in progress. The checker flagged seven items. The tester put four down to its recorder, and two to the load.
In the seventh, a new client got `not_found` for its model in the middle of a restore, before any node had started. That is [fixed](bugs/restore-denies-model-to-new-reader.md).

The same tester's five finds all came from reading the code and aiming at it, and none from these runs.

Four of its leads were bugs: [a slow disk](bugs/slow-disk-holds-up-deltas.md), [a false warning](bugs/restart-causes-false-warning-of-copies.md), [a repair that keeps crashing](bugs/crashing-repair-keeps-its-seat.md) and [a copy that is never freed](bugs/late-node-keeps-abandoned-candidate.md).

A zone that drops large packets stopped publishing for 19 s, and [still does](bugs/zone-behind-mtu-hole-stops-publishing.md).
