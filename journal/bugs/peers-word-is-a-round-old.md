# A node that had lost only the leader vouched for its old version

**Found by** a model that worked on [the node's lease](node-just-cut-off.md), and shown on real processes. One replica lost the controllers and kept its peers. For about a second after each publish had returned, direct clients that called it got the older version.

**Cause.** The node takes an answer of most witnesses for a lease, and the leader knew nothing of such leases. Once the node had heard of the version, it also gave busy clients a grace of up to 2 s, which nobody waited for.

| Option | Outcome |
|---|---|
| Count only witnesses that hear no leader themselves | Rejected on paper. A witness misses a dead leader up to 2.25 s after the node's last answer, and the node's lease ends at 2.5 s. With a round of gossip a second, healthy nodes would be in doubt whenever a leader dies. Witnesses of `6ff5b9c` cannot say, and a leader that regains its witnesses would still have to outwait their last word. |
| Every publish outwaits a lease if any node is silent | Rejected: over 3 s for each publish, as long as one node is dead. |
| Nodes tell the leader whom they have answered, and of which version | Chosen. No node's health or readiness changes. |

**Fix.** A node names itself when it asks its peers. Each peer lists it in its heartbeats for 4.25 s, with the oldest version that it may be relying on, which rises when the node asks again with a newer one.
A publish waits while a member is listed with an older version. It returns only under a leader that hears most witnesses, after they have reported the version. So every lease from most witnesses is in one of those reports, or came with the version.
A witness that has restarted has forgotten whom it answered, and lists all nodes for 4.25 s. A node that no leader vouches for gives no grace.

**Cost.** While a node has only its peers, a publish waits for two rounds of its gossip and a heartbeat, or for the lease to end. On one shard of three replicas, it took 1.9 s instead of 0.2 s. If a node is silent, no publish returns within 4.25 s of a witness's restart. Heartbeats and gossip have one more field each, which earlier releases skip.

**Left.** During an upgrade, the bug remains until the leader, the node and the witnesses all have the fix. `RecoveryTest.KnownGapItIsStale…` pins it, with heartbeats that list no leases. Mixed with nodes or controllers of `6ff5b9c`, clusters published and stayed ready.

**Checked.** In the 12 s after the leader was killed, and the 12 s after all controllers were, 6,560 lookups took 9 ms at most, and every node stayed ready.

**A wrong guess.** The first form also made the publish check that most witnesses knew the version. Its test showed that this already follows: a leader without proof tells nobody how a draft stands.

**Tests.** `RecoveryTest.ANodeThatHasLostOnlyTheLeader…`, `RecoveryTest.APublishOutwaitsTheLeasesThatAWitnessGaveBeforeItRestarted`, `LeaseTermsTest.APublishWaitsWhileASilentNodeHasAPeersLeaseOnAnOlderVersion`, `NodeDiskTest.ANodeWithNoLeaderGivesItsClientsNoGrace`, `PeerLeases` and `test_cut_off_nodes.py`.

**Since.** What was left for upgrades needed a server of `6ff5b9c`, and those are [now refused](../level-four.md).
