# Surviving a lost or restored etcd

[Witnesses](witnesses.md) have since replaced this design.

## The problem

A version number must never be reused, and nothing may be deleted, even if etcd is erased or restored from a backup. A
leader cannot see that this has happened: an empty etcd looks like a new cluster, and a backup like a quiet one. Yet
scripts expect consecutive numbers, so skipping ahead at each election will not do.

## The design

Two replicas of every shard sync the proposed number before the commit. A new leader writes nothing until it has heard
two replicas of some shard, so it meets one of them. Catalogs are ordered first by newest version and newest proposal,
and only then by revision, so a leader on a restored etcd cannot outrank the nodes by writing a lot.

An inherited proposal goes forward by default. If etcd lost the commit and only an absent node heard of it, the new
leader publishes the same identity under the same number, and nobody can tell. Aborting it would have been simpler, but
would abort a version that a reader may have seen.

Since sealing drafts go forward, an abort must survive the loss of etcd too. So it is confirmed only once nodes have
stored it.

## What failed

**A second cluster was founded over the first.** The first rule was that a blank catalog gives way to any node's, and that
the cluster gets its identity with the first draft, which needs every seat filled. That looked safe, as every old node
would have reported by then. But a node reports only a stamp, and sends its catalog one round trip later. A publish that
arrived in between founded a new cluster, which then refused every node for good. It was found on a real cluster, by
erasing etcd and publishing at once. The simulation failed on 257 of 10,000 seeds, nearly all from this.

Holding callers during the 3 s after an election, unless every seat was up, still left 28 of 3,000 seeds failing. Two more
changes brought it to 1 of 10,000:

- No caller is answered, and no draft advances, while a live node's stamp is ahead.
- A cluster that has published nothing gives way to another. This also covers a founding that reached one node before
  etcd was lost, which the simulation found as a second shape.

**The last seed** parked a copy on a node, lost etcd before the other nodes had stored that, and left the copy unlisted.
The node rightly kept it, as nothing said to delete it. The leader now lists any copy of a retained version that a node
reports, and releases it in the usual way.

**Waiting for two replicas could last for ever.** With two of three replicas of every shard destroyed, a new leader
would never write, so it could not seat the spares that would repair them. Now it goes on after the delay at which nodes
are replaced, and records whom it did not hear. Skipping numbers at that moment would leave a gap after a mere long
outage. So the choice waits for the next draft, and numbers are skipped only if those nodes are still away.

## What is not covered

If etcd is restored and, in some shard, a replica that stored the newest proposal is also put back on an old disk, a
leader that hears only that replica and one that missed the proposal can be misled. It waits up to 3 s for every shard to
make this unlikely, and takes the newer catalog whenever a node that has one reports.
