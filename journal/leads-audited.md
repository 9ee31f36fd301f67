# What became of the leads

2027-01-08

The model testers of `6ff5b9c` listed leads that they had no time for, and a review of the causes named the same mistakes elsewhere. A model went through both lists.
It matched most to an entry or to a test by name, without rerunning the case, and tried the rest.

## Tried for this audit

| Lead | How | Result |
|---|---|---|
| A folder's sync fails while a copy is replaced | Real nodes, and a test | **Lost a copy.** [Fixed](bugs/failed-replacement-loses-set-aside-copy.md). |
| A reload ignores `memory_limit_bytes` | A real node in a cgroup | **Killed at every start.** [Fixed](bugs/reload-gets-node-killed.md). |
| Two slashes in an S3 path | The real command | **Wrong rows.** [Fixed](bugs/s3-two-slashes.md). |
| `OnRefusal` reads freed memory | AddressSanitizer | Real, and [already fixed](bugs/parked-lookups-abort.md). It now has a test. |
| A full disk deletes before its catalog is stored | Simulation | An outage. [Open](bugs/full-disk-survivor-names-deleted-version.md). |
| A spare reaches no peer | Real nodes | Two copies. [Open](bugs/cut-off-spare-keeps-seat.md). |
| A record is missing from etcd | Real controllers | No publishing. [Open](bugs/missing-record-stops-elections.md). |
| A declared count of 0 | A real draft | It means unknown, which the manual now says. The rows were right. |
| Rows without IDs after an export's restore | The real command | Refused, with the flag that lifts it. |
| Readiness and `cluster restart` go by the default model | Real routers, with only a named model | Held: 2,256 lookups of 2,256, and not ready once the nodes were gone. |
| Dropping a model stalls a router | Five drops beside a reader, with small caches | Held: 3,227 of 3,227. |
| Errors are classed by their text | A table named "the disk is full", too large for memory | Refused cleanly, and no disk was blamed. |
| A cancelled rebalance leaves spares as witnesses | `Witnesses.TheSparesOfACancelledGrowthCanBeStopped` | Held. |
| Processors without AVX2 | QEMU's `qemu64` and `Nehalem` | The tests of `base` and `batch` pass, and the first 48 of `store` and 9 of `cache`, which is as far as they were run. |

## Tried before

| Leads about | Where |
|---|---|
| Values taken for markers | [cache-unavailable-as-zero](bugs/cache-unavailable-as-zero.md), [descriptor-shortage-counted-as-damage](bugs/descriptor-shortage-counted-as-damage.md), [new-model-taken-for-dropped](bugs/new-model-taken-for-dropped.md), [masked-weights-are-pooled](bugs/masked-weights-are-pooled.md) |
| Copies | [returning-node-deletes-last-copy](bugs/returning-node-deletes-last-copy.md), [whole-table-settles-for-two](bugs/whole-table-settles-for-two.md), [drain-believes-blank-leader](bugs/drain-believes-blank-leader.md), [drain-before-the-first-draft](bugs/drain-before-the-first-draft.md), [small-spare-takes-seat](bugs/small-spare-takes-seat.md), [drains-stop-deltas](bugs/drains-stop-deltas.md), `Membership.ReplicasThatShareAMachine…` |
| The leader's memory | [leader-change-forgets-parts](bugs/leader-change-forgets-parts.md), [restore-leaves-routers-ahead](bugs/restore-leaves-routers-ahead.md), [restore-publishes-before-operator](bugs/restore-publishes-before-operator.md), `LateRequestsTest.ACommittedRebalance…` and `ARewrittenPartOutlasts…` |
| Commands and versions | [late-unpin-undoes-pin](bugs/late-unpin-undoes-pin.md), [accept-loss-then-fails](bugs/accept-loss-then-fails.md), [delta-parts-overlap](bugs/delta-parts-overlap.md), [old-key-other-rows](bugs/old-key-other-rows.md), `LateRequestsTest.ACallThatWithdraws…`, `ServedTest` |
| Silence taken for yes | [limited-caller-stale](bugs/limited-caller-stale.md), [partial-answer-is-stale](bugs/partial-answer-is-stale.md), [cut-off-describe-is-stale](bugs/cut-off-describe-is-stale.md), [drop-skips-leaderless-node](bugs/drop-skips-leaderless-node.md), [export-takes-older-view](bugs/export-takes-older-view.md), [export-stops-at-damaged-replica](bugs/export-stops-at-damaged-replica.md) |
| Input | [The input rule](input-rule.md), [s3-error-drops-checksum](bugs/s3-error-drops-checksum.md), [other-format-hides-tables](bugs/other-format-hides-tables.md), [parquet-binary-change-column](bugs/parquet-binary-change-column.md), [parquet-range-index-reordered](bugs/parquet-range-index-reordered.md), [input-share-has-no-lease](bugs/input-share-has-no-lease.md), [table-name-not-utf8](bugs/table-name-not-utf8.md) |
| Lookups | [parked-lookups-abort](bugs/parked-lookups-abort.md), [large-hot-list-abort](bugs/large-hot-list-abort.md), [superseded-patient-lookup](bugs/superseded-patient-lookup.md), [other-models-floor](bugs/other-models-floor.md), [lane-hang-up](bugs/lane-hang-up.md), [cancels-wedge-client](bugs/cancels-wedge-client.md), [close-leaves-lookups](bugs/close-leaves-lookups.md), `ThreeRoutersTest.TheWholeReplyCounts…` |
| Models | [publish-alert-misses-model](bugs/publish-alert-misses-model.md), [full-catalog-retires-other-model](bugs/full-catalog-retires-other-model.md), [rollback-waits-for-second-seal](bugs/rollback-waits-for-second-seal.md), `Store.ADeltasReservationIgnores…`, `LateRequestsTest.OtherOutcomesDoNotEraseACancel` |
| The store | [reload-discards-sound-tables](bugs/reload-discards-sound-tables.md), [reload-refuses-all-reads](bugs/reload-refuses-all-reads.md), [sweep-stuck-on-unreadable-segment](bugs/sweep-stuck-on-unreadable-segment.md), [mending-multiplies-the-table](bugs/mending-multiplies-the-table.md), [hung-read-goes-unnamed](bugs/hung-read-goes-unnamed.md), [lost-list-fills-disk](bugs/lost-list-fills-disk.md), [big-deltas-wedge-memory](bugs/big-deltas-wedge-memory.md), `DamageTest.AScrubRewritesASegmentThatCannotBeRead` |
| Threads and certificates | [view-on-lookup-connection](bugs/view-on-lookup-connection.md), [writer-prints](bugs/writer-prints.md), [leader-expired-keeps-lead](bugs/leader-expired-keeps-lead.md), [certificates-expire-unannounced](bugs/certificates-expire-unannounced.md), `SecuredTest.TheMetricsOfTablesNeedRightsToAllModels` |
| Hosts with BoringSSL, the expiry of cached rows, and long overload | `test_hosts.py`, `CacheKeeper`, [overload](overload.md) |
| Power cuts on three shards and on etcd's disks | [The checker's runs](checker-runs.md), on earlier code |

The testers themselves tried counts near 2^64, `--parts 0`, paged S3 listings, partial lookups and `describe()` at cut-overs, and a connected client's failing heap. Those held.

## Still untried

- **Could lose data or give wrong rows, on systems that were not run:** XFS and btrfs, etcd 3.5 and 3.6, Amazon's S3, a real NFS share, and GPU tensors.
- **Could lose a node's copies:** a power cut soon after somebody else made the data folder, whose entry in its parent Sheaf does not sync.
- **Could only cost time:** large gRPC answers beside short lookups, a very large router cache's samples and its drop, mending that restarts a sweep, and one partial answer that was seen just after a partition healed.
