# A leader that had lost its proof confirmed a publish

**Found by** a model tester. Most witnesses were cut off just after storing a publish, and the leader stalled for 1.5 s. The commit returned, and rankers beside those witnesses got the older version unmarked.

**Cause.** New calls were refused without proof, but one that was already waiting was answered. Only its short hold had kept it from outlasting the silent nodes' leases.

**Fix.** Without proof a version is reported as warming, and the caller asks again.

**Test.** `LeaseTermsTest.ACommitThatIsWaitingIsNotConfirmedOnceProofIsLost`.

It is one case of [the rule for leases](../one-rule-for-leases.md), which has the options and the costs.
