# Witnesses: proof before any change

2027-01-07

## The problem

[The first design](losing-etcd.md) let a new leader write once it had heard two replicas of some shard, or after
`replace_after_s` whatever it had heard. On real clusters, with etcd erased or restored while the newest holders were
away, that reused a number or deleted a confirmed version in six ways. They share one cause: "the replicas of a shard"
is read from the very catalog that may be stale. Seats may have moved since, the shard may have been dropped, or a wiped
replica may have copied the stale one's catalog and so seem to remember.

The simulation had passed 10,000 seeds of that design.

## The choice

Mending each way adds a rule and leaves the cause. What is needed is a set of nodes that cannot change without its old
members' knowing, which is Paxos with joint consensus. The alternatives were not built:

| Option | Why not |
|---|---|
| Wait for every node | One dead node would stop publishing. |
| Every node is an acceptor | 540 syncs and whole catalogs for each save, where nine are enough. |
| Drop etcd, and elect among the nodes | etcd is what makes an old disk harmless, and it already elects. |

Decisions within the design:

- **A repair note is an edited copy of the catalog in force,** marked in its stamp, and not a second document. Nodes then
  store, gossip and show it with no new code. Two leaders' notes do not merge by themselves; the copies that a lost note
  caused are listed again from the nodes' reports.
- **A suspended leader keeps its ballot,** and waits for the same save. Starting again after 2 s would never finish on disks
  whose syncs take longer than that.
- **A version's identity carries a 24-bit mark of its history.** Deletion goes by serial, and two histories share serials. A
  node that has lost its catalog could not otherwise tell whose copies it has.
- **The upgrade's first save names every seated node as a witness,** and then shrinks the set as usual. Two half-made upgrades
  with different small sets could each find a majority.
- **A lone node serves, but is not ready.** It cannot know that it is stale, and it may be a shard's last survivor.

## What failed

**The round in which every replica stored the proposal was kept at first,** to change less. A test then found five
holders where four were due. While the replicas were syncing, none of their copies counted, so a second stand-in was
chosen. The fault was older, and the extra step of a save only exposed it. The witnesses make that round needless, so it
went, and with it one sync on every node for each publish.

**Nine of the first 300 seeds never finished a publish.** The nemesis had wiped half of the witnesses, which is the
protocol's stated limit. An administrator now accepts the loss, but only of disks that were really destroyed, so that a
leader that is wrongly stuck still fails the run. About 3% of seeds need it.

**One seed in 10,000 reported a fork.** The new checker counted a catalog as in force when its write to etcd was tried.
That write had failed, and nobody had been told. The checker now waits for the write.

**A leader vouched for whatever etcd held.** So a restored etcd made a lone stale node ready, and stopped its gossip. Only a
leader that has had proof vouches now. Asking that it still hold proof would take the last survivor out of service for no gain.
Stale nodes can still bear each other out: requiring a majority would make readiness need what reads must not need.

**A blank node joined the first peer that answered,** for good, even a seed on another cluster's disk. Waiting for a controller
would end refills while the control plane is down, and a majority of the seeds may be wiped or dead. So it waits for one round
of the seeds, and joins only if none disagrees. Without a cluster name, the catalog must also know it at its address, since
clusters share node names. Two ways remain, both in a cluster with no name: the only seed that answers has the disk of an earlier
cluster at the same addresses, or a leader that has lost etcd hands out a foreign catalog while it is trying that cluster.

## Planted bugs

Twenty-two weakenings were planted one at a time (`experiments/simulation-mutants`), with 1,000 seeds each. Random faults
caught eleven. The scripted scenarios caught six more. Five were caught by neither, since each does harm only after a second
rare fault:

| Weakening | Now held by |
|---|---|
| A leader ignores the epoch in etcd | A check on each write |
| Witnesses change in one save | A check on each save |
| A number is taken and published in one save | A check on each save |
| A witness stores under a lower ballot than it promised | A scripted witness |
| Proof does not wait for a newer catalog that a node reports | A scripted leader |

One of the eleven, a late save that overwrites a newer one, failed a single seed, on a check that has nothing to do with
it. The scripted witness holds that too.

So 10,000 passing seeds say little about the rules that matter only under two faults. Those need checks of the rule
itself, not of its harm.

## Time

On a local cluster of 12 x 3, the leader and one replica of every shard were killed together, three times. A command that
needs a save returned 2.9, 2.2 and 2.3 s later, the 2 s lease included. The machine was busy with other work.

The time that witnesses add to a publish was not measured.
