# A late answer let a node vouch after the leader had stopped waiting for it

**Found by** a model tester. The leader's packets to one replica were 900 ms late, and then that replica lost the other servers.
Just after a rollback had returned, 2 to 9 of 24 direct clients read the withdrawn rows.

**Cause.** The leader counted [the node's lease](node-just-cut-off.md) from when it answered, and the node from when the answer arrived.
The lease left 250 ms for a journey that may take 2 s.

**Fix.** The answer says how long the leader held the heartbeat. The node counts from when it sent the heartbeat, plus that, plus at most 150 ms
for the journey. An older leader does not say, and is taken to have held it for the full second.

| Option | Outcome |
|---|---|
| The node counts from when it sent the heartbeat | Rejected: two holds of 1 s would leave a healthy node 0.5 s to spare. |
| The leader waits for the longest journey | Rejected: publishes would wait 1 to 2 s longer after a node's death. |
| The answer says how long it was held | Chosen. |

**Cost.** Nine bytes in each answer. Nothing else changes for round trips under 150 ms. With round trips over about 0.8 s, a node needs
the witnesses' answers so as not to say that it is cut off. The bug remains until both the node and the leader are upgraded. `NodeDiskTest.KnownGapItsLateAnswer…` pins that.

**Test.** `NodeDiskTest.ANodesLeaseCountsFromWhenTheLeaderAnswered`, `LeaseTermsTest.AnAnswerSaysHowLongTheHeartbeatWasHeld`, and the tester's check on real processes.

**Since.** What was left for upgrades needed a server of `6ff5b9c`, and those are [now refused](../level-four.md).
