# A publish of some tables ignored `--lanes`

**Found by** a model tester, by reading. `--lanes 0`, or the present count, was accepted and not remembered for later plans.

**Cause.** Only a draft that got a new plan recorded it. **Fix.** This one does too.

**Test.** `NewModelTest.APublishOfSomeTablesMayFreeTheLaneCount`.
