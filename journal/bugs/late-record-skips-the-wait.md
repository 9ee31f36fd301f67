# A publish that the nodes heard of late waited for no reader

**Found by** a model tester of the core. The leader lost the nodes for 17 s just as it decided a rollback. The command returned as soon as they had recorded it, before their grace had ended. A loss of proof did the same while a version was held back for a large cache.

**Cause.** The 15 s for readers to move counted from the decision.

**Fix.** They count from when two replicas of each shard have recorded the version, and any hold has ended.

**Test.** `LeaseTermsTest.TheWaitForReadersBeginsOnceTheNodesHaveRecordedTheVersion` and `AndOnceAHoldThatOutlastedALossOfProofHasEnded`.

**Cost.** A router that never fills its large cache holds a publish up for 23 s, where it was 15.
