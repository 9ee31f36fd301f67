# A drop did not outwait a node that had lost the leader

**Found by** a model tester of the leases. For under 3 s after `drop-model` or `discard` had returned, direct clients got the removed rows from such a replica. The rows were exact.

**Cause.** These commands waited only for nodes that report. A publish also outwaits a silent node's lease, and [the leases that peers give](peers-word-is-a-round-old.md). But those name a version's number, which a removal does not raise.

| Option | Outcome |
|---|---|
| Peers' leases also carry the catalog's revision | Not built. It would save about 2 s of a rare command during a rare fault, for a second account in each node and heartbeat. |
| The leader notes when each peer has reported the removal, and counts its leases for 4.25 s from then | Chosen. Any later lease came with the news. No message changes. |

**Fix.** `RemovalWait` applies a publish's rule, with that test for a lease. It confirms nothing while the leader lacks proof, since unheard witnesses may be giving leases. The wait can outlast a call, so after 2 s the leader answers
`unavailable` and names the node. Callers of every release then repeat the command with the same ticket, and the wait goes on where it was.

**Cost.** On one shard of three replicas, a drop took:

| One node | Before | Now |
|---|---|---|
| Is well, or has been dead for long | 0.2 s | 0.2 s |
| Has just been killed | 1.1 s | 3.3 s |
| Has only its peers | 0.1 s | 4.4 s, or 5.3 s just after the cut |
| Is dead, and the leader has just been killed | 2.9 s | 9 s |

If most witnesses are lost during the wait, the command ends with `unknown_outcome`.

**Left.** A node that is wholly cut off still has the rows, as it has older versions. During an upgrade, the bug remains until the leader, the node and the witnesses report and heed peers' leases.

**Tests.** `RemovalTest` and `test_drop_beside_leaderless_node.py`.

**Since.** What was left for upgrades needed a server of `6ff5b9c`, and those are [now refused](../level-four.md).
