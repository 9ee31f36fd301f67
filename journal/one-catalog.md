# One catalog, and one message to each node

## The problem

The controller has to drive publishes, repairs, parked copies, drains and retirement on 540 nodes, survive its own
death at any step, and rebuild etcd from the nodes. A command for each step (begin, seal, propose, commit, park, drop)
would need its own retry, its own recovery after a failover, and its own handling when it arrives late.

## Options

Only the last was built. The others were dropped on paper.

| Option | Why not |
|---|---|
| A command and an acknowledgement for each step | Six retry loops. A new leader must ask each node how far it got, which is a report of the node's state anyway. |
| A catalog cut for each node, with only its own shards' table checksums | Small messages, but peers cannot pass it on, and a rebuild must merge pieces, some of which may be absent. |
| One catalog with a checksum for each shard and table | 180 x 40 x 16 B is 115 KB a version, to every node, several times a publish. |
| One catalog with a checksum for each shard and one for each table | Chosen. |

The last keeps the checks of the third. Nodes report each table's digest for a candidate only. Digests add up, so the
leader sums them over the shards of each lane and compares the sum with the table's recorded digest. That one sum checks
inherited tables, rollbacks, rebalances and the agreement of lanes.

With the same document everywhere, a rebuild is "take the newest", gossip between nodes needs no merge, and a failover
needs no code: the new leader reads the catalog and runs the same loop.

## Smaller choices

- **The node calls, and the leader holds the call.** Nodes must call anyway to register. Holding the call gives news
  with no delay, and a failure detector with no probe: a node that is answered and does not call again in 1 s is silent.
- **Explicit deletion without a growing list.** The low half of every version's identity is its draft's serial number,
  and the catalog keeps the discarded serials as runs. After 200 deltas with every tenth cancelled, the test has two runs.
- **The leader finds its own edits** by encoding the catalog and comparing it with the saved bytes. A dirty flag would be
  cheaper, but one forgotten flag would be a reply that leaves before its change is saved.
- **Finished parts are saved but not announced.** Otherwise each of a thousand trainer ranks would send the catalog to
  every node.

## What it costs

[The first release's figures](figures-of-the-first-release.md#the-control-plane) have the times. From 180 to 540 nodes, the leader's CPU for a
publish rose from 0.10 s to 0.41 s. In a profile of six deltas at 540 nodes, 44% of its time was in the kernel and 21%
in OpenSSL, against 19% in our own code: the cost is sending the catalog, and not deciding. The catalog grew from
72 KB to 137 KB while those versions waited to retire. This is what will break first in a larger cluster. Nodes now get
[only the changes](catalog-changes.md).

## What was wrong at first

- The first sketch sealed only a draft's own tables, and composed the version later. The store seals whole copies, so the
  draft now carries a whole candidate version. That turned out simpler: a node has one duty, to hold each listed copy,
  by sealing it or by fetching it. If another table is published meanwhile, the draft seals again, and keeps the one
  place for a proposal while it does, so quick deltas of one table cannot starve a rebuild of another.
- A held heartbeat vouches for a dead process for up to 2 s. That is harmless for a publish, where it equals a death just
  after the commit. But `safe-to-stop` could approve the next stop on the word of a node that had just been wiped. Status
  and `safe-to-stop` now release all held heartbeats and wait for fresh ones.
