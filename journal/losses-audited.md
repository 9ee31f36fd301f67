# What became of the losses

2027-01-09

A model went through the losses and wrong answers that were listed at `cb1553f8`, and those that its testers saw or suspected. It matched each to an entry by reading, and reran only those on leases and histories. Each entry names its test.

## Listed

| Loss | Outcome |
|---|---|
| Two copies, with no room for a third | [Open](bugs/two-copies-confirmed-then-lost.md), after an attempt. |
| Two copies beside a spare, or after a slow or refused copy | [Fixed](bugs/delta-lost-beside-free-spare.md), [twice](bugs/slow-parking-settles-for-two.md), and [tried for rollbacks](bugs/rollback-settles-for-two.md). |
| A dead host is not replaced | [Fixed](bugs/hosted-shard-is-never-repaired.md). |
| A clone reaches a leader, or a lone node | [Fixed](bugs/unstamped-rehearsal-ruins-live-cluster.md), [both](bugs/clone-takes-lone-spare.md), also for witnesses [with no leader](bugs/witnesses-give-way-to-clone.md) or [long away](bugs/clones-spare-reports-first.md). A node whose own file names the clone [looks like a sound one](histories-that-look-alike.md#what-is-left). |
| Readers or empty nodes follow a rehearsal | [Fixed](bugs/readers-follow-stamped-rehearsal.md), [for new ones](bugs/two-seeds-lead-to-rehearsal.md), [for exports](bugs/export-follows-rehearsal.md) and [for nodes](bugs/emptied-node-joins-rehearsal.md). If only its nodes answer at the seeds, they look like the last survivors. |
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
| A lease for a node's namesake, or from the original of a witness's snapshot | [Fixed](bugs/namesake-node-serves-stale.md), and [fixed unless it looks like a move](bugs/snapshot-of-cut-off-witness-splits-majority.md). |
| A caller's limit is lost in a crash | [Fixed](bugs/crash-lifts-callers-limit.md). |
| Snapshots that are a moment apart become another history | Fixed: `Restore.OneThatHasNoLaterVersionJoinsWheneverItStarts`. |
| A purge hides the skipped numbers | [Fixed](bugs/purge-hides-skipped-numbers.md). |
| The data folder's entry is not synced | Fixed: `DiskEnv.AFolderThatSomebodyElseMade…`. |
| A ring moves two replicas of one shard | By reading, it still can, and loses nothing: a node stays a holder until its successor is full. Not run. |
| With unequal zones, one replica of each shard is most witnesses | By reading, that stops publishing and loses no rows. Not run. |
| A seal replaces a list that contradicts its folder, and `init=false` lets a later installation found a second cluster | Not followed up here. |
