# A wiped witness got ready on proof that had just been lost

**Found by** a model tester, also in 0.1.0. One of three witnesses had long been away. A rollout wiped the second, which got ready, so it wiped the third, and publishing stopped.

[One account](roll-beside-lost-witnesses-wipes-the-rest.md) has the cause and the fix.

**Test.** `RecoveryTest.AWipedWitnessIsNotReadyWhileAMajorityOfTheOthersMayYetReturn`. The tester's script and its control now pass.
