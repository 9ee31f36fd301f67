# A deposed leader vouched for its node after the new one had stopped waiting

**Found by** a model tester who attacked [the node's lease](node-just-cut-off.md). A machine with the leader and a replica lost the other servers. A rollback returned 5 s later, and 3 to 5 of 12 direct clients then got the withdrawn rows.

**Cause.** The new leader counted the node's silence from its own election. The old one learns that it is deposed only when a renewal of its lease times out, up to 3.4 s later, and until then renews the node's.

| Option | Outcome |
|---|---|
| Vouch only while the witnesses answer | Rejected: a node that any leader answers takes a peer's word, so two nodes beside the old leader would still vouch. |
| Step down by the clock, when the lease should have ended | Rejected: one slow member of etcd could then depose a leader whose lease still holds. |
| A new leader waits that much longer for a node that it has never heard | Chosen. |

**Cost.** If a node is down at an election, no publish returns within 6.75 s of it, up from 3.25 s.

**Test.** `LeaseTermsTest.ANewLeaderOutwaitsTheLeaseThatTheOldOneMayStillGiveANode`, and the tester's check on real processes.
