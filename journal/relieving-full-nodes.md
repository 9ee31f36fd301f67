# Added shards relieve full nodes

Code: `src/control/hosts.h`.

**Problem.** A rebalance is a new version, so each old node held its new share beside the old. At 92% of the limit, `rebalance --shards 2` [was refused](bugs/full-cluster-cannot-add-shards.md), just when it was needed.

| Option | Outcome |
|---|---|
| The new share uses the old one's rows in place | Not built. Shards are ranges of the key, so most old nodes keep few of their rows, or none. |
| A whole new set of nodes | Not built. Doubling would need twice the cluster in spares. |
| New nodes *host* the full nodes' shares until the old rows retire | Chosen. A host is a parked copy that counts as a replica, and that readers ask first. The replicas' ordinary repair and the ordinary release end it. |

The catalog gains one field, the shards that a member hosts. Nodes and readers need no new code. A shard gets a full set of hosts, on different machines, or the rebalance is refused as before.
A cluster with room chooses none.

**Limits.**

- The new nodes and spares need room for two shares each. Doubling is enough, and going from two full shards to three with no spare is not.
- The old rows stay while any retained version has them, which is usually until the next publish. Meanwhile the full replicas are not ready, the shard shows as under-replicated, and `safe-to-stop` refuses its nodes.
- A dead host is replaced only by the next publish's parked copy. With two dead, publishes fail until the replicas have room.
- A second rebalance gets no new hosts while any remain, since two sets might share machines.

**Tests.** `tests/scenarios/test_full_cluster.py` doubles clusters that are over 80% full, with deltas, a restart of every node and controller, and a dead host. Its first case was the old expected failure.
In one run from two shards to four, with a delta and a host killed, a direct and a routed client made 11,829 lookups. All were whole and right within their deadline of 1 s.
The simulation's rows are too small to need hosts, so for one run shard 0 was always given them: 4,350 seeds chose hosts 154 times. One seed failed, [as it does without them](bugs/two-foundings-from-one.md).

**Wrong turns.** Both unit tests first hung in the commit, which looked like a flaw in the design. The fake nodes had been told to make no copy, and that also stopped them from sending their rows.
The first dry run still refused what the real rebalance could do. It now chooses nodes with the same code.
