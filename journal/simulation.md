# What the simulation found

## Design

The simulation runs the production leader, node agent and store. [Its README](../tests/sim/README.md) lists its
faults and checks. Three choices mattered:

- **Each run draws a subset of the faults.** A frequent fault could otherwise keep a run from the states that a rarer one
  needs.
- **The checker judges from outside.** A version exists from the moment that a node would show it to a reader, not when
  etcd has it. Disks are judged by opening a copy of them with a fresh store.
- **The fault injector asks the checker before it destroys a disk.** So any loss of the last copy is the system's doing.

A seed takes about 40 ms. The first 100 seeds passed at the first try, and that meant little: the first 10,000 had 257
failures. After the fixes below, seeds 1 to 60,000 passed at commit ece278c. The first 10,000 of them had about 290,000
faults, 52,800 versions and 1.2 million checked reads.

## Bugs

| Bug | How often | Fix |
|---|---|---|
| After etcd was lost, the leader founded a second cluster and refused every node. It had also just been found on a real cluster. | Nearly all of 257 in 10,000 | [losing-etcd.md](losing-etcd.md) |
| A founding reached one node before etcd was lost, and that node was refused for good. | 2 or more in 6,000 | A cluster that has published nothing gives way. |
| A parked copy that the rebuilt catalog did not list was kept for ever. | 1 in 10,000 | Nodes report such copies, and the leader releases them. |
| A reader could see epoch 13, which no node had stored when etcd was lost. The next leader took 12, so the reader would never take another view. | 1 in 20,000 | Views are ordered by their newest version first. |
| A reader could see a version that was only in etcd and in nodes' memory. After a power cut and a restored etcd, a new leader aborted it. | 1 in 30,000 | A node shows a version only after storing it. |
| After etcd was lost, a draft was sealed again under the same identity, and the holders' rows differed. Readers name content by that identity. | 1 in 10,000 | Every candidate gets a fresh identity. |

All six need the loss of etcd or a restore from its backup. No seed showed a fault in crash recovery, repair or the store.

The lost epoch first appeared as a false alarm. The checker ordered catalogs by revision, got stuck at epoch 13 and
reported a leftover copy. Readers used the same order, which was the real bug. The run now ends by checking that its
reader is up to date.

## The simulation's own faults

- **Random times rarely hit a commit,** which lasts about 100 ms. Faults now also strike within 10 ms of a change to the
  catalog reaching its first node. The last three bugs appeared after that.
- **It claimed to cover lanes, and did not.** It counted plans with several lanes, but the planner gives no lanes to
  tables of 30 rows. A planted bug that dropped laned rows in a rebalance was caught by 3 seeds in 1,000. Publishers now
  overstate their row counts, and 48 catch it.
- **A safe failure looked like success.** The same planted bug at first passed every seed, because the controller noticed
  the wrong digests and aborted, and aborts are legal. The checker now also judges the reason for an abort.
- **Its writer gave up after 0.6 s,** so one publish on a healed cluster failed while the nodes were still finding the
  leader. It now writes the part again, and that publish must still succeed.
- **It counted the wrong shards** for the record of a version that a rebalance to fewer shards had just followed.

## Planted bugs

`experiments/simulation-mutants/plant_bugs.py`, 1,000 seeds each. Only the two bugs in placement were run with the
seeds that split plans:

| Bug | Seeds that catch it |
|---|---|
| A node reports a copy that it is still making | 703 |
| A node reports a catalog as stored before it is | 684 |
| A node answers from shard 0, whichever is asked | 661 |
| A seal goes ahead without an upload that it missed | 611 |
| A segment is not synced | 492 |
| A seal replaces a table that it should patch | 469 |
| A node deletes what the catalog does not list | 438 |
| Nodes do not gossip | 160 |
| A writer sends wide rows to the lanes of a split plan | 152 |
| A rebalance sends laned rows from no lane | 102 |
| A new leader does not wait for the nodes | 0, and 1 in two earlier runs with other schedules |

The last row is the weak spot. The leader also stops as soon as any node shows a newer catalog, so the wait matters only
when every such node is slow at once.

## Left out on purpose

With etcd lost *and* a node put back on an old disk, 1 seed in 38,000 failed. It had two replicas a shard. The new leader
heard nobody who remembered the latest drafts, and used their serial numbers again. To that leader it looked like a
cluster where those drafts never began. This is a stated limit, so runs no longer combine these two faults. Wiped and damaged disks are combined with
the loss of etcd.

## A check that asked for too much

Seed 1925 failed after a change that only shifted the random choices. Version 1 was committed in epoch 8 and reached one
node. Then etcd was lost, and the other nodes went on to epoch 12 with the version still proposed. After the blackout,
the check wanted every node to know of version 1, but those nodes must refuse a catalog of an older epoch.

We considered letting a newer version outrank a newer epoch between peers. A node would then forget its epoch, and the
aborts that it had recorded, for the sake of a version that no publisher had been told of. So the check changed. It
excuses a node only if the version is unconfirmed and the node holds that very manifest as a candidate, and it then
demands that the node serve the rows. 10,000 seeds pass.
