# A rollout onto empty disks erased the witnesses that were left

**Found by** a model tester of [an earlier fix](ready-only-while-proof-lingers.md), which caused it. Three of five witnesses were away, and each of the other two got ready on an empty disk.

**Cause.** A wiped witness stops waiting for its replacement once most are wiped or long absent. Until that fix, the lack of a leader's word had held it back all the same.

**Fix.** A leader without proof gives a wiped witness that word only if the majority is beyond return, since too many are seen to be wiped.
The same tester then got through on the proof that lingers for 2 s, as 0.1.0 allows too. So such a leader no longer tells that witness that the others are lost.

**Test.** `RecoveryTest.AWipedWitnessIsNotReadyWhileAMajorityOfTheOthersMayYetReturn`.
