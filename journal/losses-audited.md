# What became of the losses

2027-01-10

A model went through the losses and wrong answers that were listed at `cb1553f8`, and those that its testers saw or suspected. It matched each to an entry by reading, and reran only those on leases and histories. Each entry names its test.

## Listed

| Loss | Outcome |
|---|---|
| Two copies, with no room for a third | [Open](bugs/two-copies-confirmed-then-lost.md), after an attempt. |
| Two copies beside a spare, or after a slow or refused copy | [Fixed](bugs/delta-lost-beside-free-spare.md), [twice](bugs/slow-parking-settles-for-two.md), and [tried for rollbacks](bugs/rollback-settles-for-two.md). |
| A dead host is not replaced | [Fixed](bugs/hosted-shard-is-never-repaired.md). |
| A clone reaches a leader, or a lone node | [Fixed](bugs/unstamped-rehearsal-ruins-live-cluster.md), [both](bugs/clone-takes-lone-spare.md), also for witnesses [with no leader](bugs/witnesses-give-way-to-clone.md) or [long away](bugs/clones-spare-reports-first.md), and [with etcd lost](bugs/clones-spare-wins-lost-etcd.md). A node whose own file names the clone [looks like a sound one](histories-that-look-alike.md#what-is-left). |
| Readers or empty nodes follow a rehearsal | [Fixed](bugs/readers-follow-stamped-rehearsal.md), [for new ones](bugs/two-seeds-lead-to-rehearsal.md), [for exports](bugs/export-follows-rehearsal.md) and [for nodes](bugs/emptied-node-joins-rehearsal.md), also [beside one that was left out](bugs/empty-node-joins-left-out-node.md). If only its nodes answer at the seeds, they look like the last survivors. |
| A delta lands on restored rows, or a number is given twice | Fixed [unless etcd](bugs/delta-lands-on-restored-rows.md) [or every clock](bugs/restores-with-old-clocks-share-numbers.md) goes back too. The rest is [open, after attempts](histories-that-look-alike.md#four-more-attempts). |
| A left-out node undoes an unstamped restore | [Open](histories-that-look-alike.md#four-more-attempts), after an attempt. |
| A restore retires or deletes its only rows | [Fixed](bugs/restore-retires-only-whole-version.md), [both](bugs/empty-peer-deletes-restored-rows.md). |
| Nodes whose loss was accepted vouch | Fixed [if they can be reached](bugs/nodes-accepted-as-lost-vouch.md) or [were frozen](bugs/frozen-site-vouches-through-its-leader.md). If they were only cut off, they [look like survivors](histories-that-look-alike.md#what-is-left). |
| An earlier cluster's disk, or a second founding | Open: each has [a harmless twin](histories-that-look-alike.md#what-is-left), and the second [an attempt](histories-that-look-alike.md#six-more-attempts). |
| An old folder counts as empty | [Fixed](bugs/old-folder-counts-as-empty.md). |
| A cancelled rank, or a forgotten key | [Narrowed](bugs/cancelled-rank-fills-rerun.md), [both](bugs/forgotten-key-applies-twice.md). The key is given up, after two attempts. |
| Unequal batches, and a sorted range index | [Open](bugs/unequal-batches-wrong-table.md), [both](bugs/sorted-range-index-wrong-ids.md). |
| A gRPC caller goes back | [Narrowed](bugs/grpc-program-sees-older-version.md), and [open at a reconnection](bugs/grpc-reconnect-goes-back.md). |
| Stale survivors | They are marked, as promised. So are [denials](bugs/cut-off-reader-denies-table.md) now. A router's [last second](bugs/lease-outlives-nodes.md) is narrowed. |
| Flipped bits | [Fixed in the index](bugs/two-index-bits-hide-rows.md), and [open in passing](bugs/flip-in-passing.md). |
| Broken saves, seals and leftovers | [Those that show are refused](bugs/seal-hides-torn-save.md). [The others are open](inputs-that-look-alike.md). |
| A delta on an export from arrays | [Fixed](bugs/delta-on-export-from-arrays.md). |
| A compiler swaps lookups, and answers counted as `unknown_version` | [Not reproduced](bugs/compiler-swaps-lookups.md). The second was [the driver's count](what-breaks-first.md). |

## Seen or suspected

| Lead | Outcome |
|---|---|
| Other ways to set a copy aside, which a sweep then spoils | They share [one cause](bugs/restart-spoils-pinned-version-everywhere.md), which is fixed. They were not run one by one. |
| Long-dead nodes become holders again | [Fixed](bugs/dead-nodes-become-holders-again.md). |
| A roll takes a host's only copies | [Fixed](bugs/roll-through-hosts-loses-shard.md). |
| A roll loses a rebalance's empty part | It shares [a cause](bugs/roll-loses-draft-with-sparse-part.md) that is fixed. Not run for a rebalance. |
| A discarded version returns during a hold | [Fixed](bugs/discarded-version-returns-in-a-hold.md). |
| A lease from a catalog that was not taken, from a late answer, for a node with no catalog, from a leader on a lost etcd, from witnesses that were replaced, or for a forgotten router | [Fixed](one-rule-for-leases.md). All but the last [fail a test when undone](undoing-each-rule.md). |
| A lease for a node's namesake, or from the original of a witness's snapshot | [Fixed](bugs/namesake-node-serves-stale.md), also [after a witness's restart](bugs/restarted-witness-forgets-namesake.md). The second is [fixed unless it looks like a move](bugs/snapshot-of-cut-off-witness-splits-majority.md), also [just after a cut](bugs/copy-of-witness-beats-second-cut.md). |
| A caller's limit is lost in a crash | [Fixed](bugs/crash-lifts-callers-limit.md). |
| Snapshots that are a moment apart become another history | Fixed: `Restore.OneThatHasNoLaterVersionJoinsWheneverItStarts`. |
| A purge hides the skipped numbers | [Fixed](bugs/purge-hides-skipped-numbers.md). |
| The data folder's entry is not synced | Fixed: `DiskEnv.AFolderThatSomebodyElseMade…`. |
| A ring moves two replicas of one shard | By reading, it still can, and loses nothing: a node stays a holder until its successor is full. Not run. |
| With unequal zones, one replica of each shard is most witnesses | By reading, that stops publishing and loses no rows. Not run. |
| A seal replaces a list that contradicts its folder, and `init=false` lets a later installation found a second cluster | [Fixed](bugs/seal-replaces-contradicted-list.md), [both](bugs/restored-release-has-no-founded-record.md). |

## Still open, on histories

These are the README's losses and wrong answers that concern copies, restores, clones, witnesses and numbers. Each has a [harmless twin](histories-that-look-alike.md#what-is-left), but for the first two and the last two. One has since been narrowed to [moves that were a cold start](bugs/old-machines-outvote-witness-that-stayed.md).
A name in lower case is in `tests/bugs`.

| Known issue | Expected failure | Attempt that failed |
|---|---|---|
| Two copies | `test_a_version_outlasts_two_disks…` | [Refuse the publish](whole-copies.md) |
| Files that 0.1.0 spoilt everywhere | `SpoiltFilesTest.KnownGap…` | None is possible: [the deletes are on no disk](bugs/compaction-drops-needed-deletes.md) |
| A left-out node undoes an unstamped restore | `test_a_node_that_was_left_out…` | Refuse what most witnesses lack |
| A node follows a clone that its file names, and takes others along | `SpareWithACopysCatalog.KnownGap…` | None. Two attempts narrowed it. |
| The witnesses' former machines outvote the others | `Recovery.KnownGapTheOldMachines…`, `OldMachines.KeepTheirRows…` | Believing [a spare](bugs/clones-spare-wins-lost-etcd.md) or [a witness](bugs/clones-witness-wins-lost-etcd.md) lets a clone in |
| Nodes follow a controller on a copy of etcd | `RecoveredCallerTest.KnownGap…` | None. Without notices, moved controllers strand the nodes. |
| A delta lands on rows that went back with etcd | `test_a_delta_needs_its_base…` | Every cold start is a restore |
| Witnesses that went back vouch | `RecoveryTest.KnownGapWitnessesThatWentBack…` | None |
| A new reader follows a rehearsal | `test_a_new_reader_does_not_follow…` | None |
| Clocks go back, and a number is given twice | `ColdStart.KnownGapClocks…` | [Always draw the jump](cold-starts.md) |
| Version 1 is given again | `test_version_1_is_not_given_again_then` | Jump even from 1 |
| Lost, left-out or copied witnesses vouch | `RecoveryTest.KnownGapNodesThatWereOnlyCutOff…`, `KnownGapSoDoMostWitnesses…`, `LeaseTermsTest.KnownGap…` | None. No message reaches them. |
| A second founding | `test_init_founds_no_second_cluster…` | Ask the routers |
| An earlier cluster's disk | `test_an_earlier_clusters_disk…` | None |
| A cancelled job's late rank | `test_a_rank_that_begins_only_after…` | None. It is [the rerun's own, byte for byte](bugs/cancelled-rank-fills-rerun.md). |
| A forgotten key | `SpentKeys.KnownGap…` | [Keep every key, or a filter](bugs/forgotten-key-applies-twice.md) |
