# A leader that no witness heard went on giving leases

**Found by** a model tester. etcd, the leader and one node were cut off, and the other controllers got an empty etcd. That node served the old version unmarked for all 20 s.

**Cause.** The leader vouched if it had ever saved.

**Fix.** It vouches only within 2 s of most witnesses' reports. Its having proof is not enough: after a pause, their held heartbeats still look fresh. A new leader outwaits those 2 s and a lease from its own proof.

**Test.** `LeaseTermsTest.ALeaderThatHasLostMostWitnessesVouchesForNoNode` and `APublishOutwaitsALeaderThatTheWitnessesHaveOnlyJustLeft`.

It is one case of [the rule for leases](../one-rule-for-leases.md), which has the options and the costs.
