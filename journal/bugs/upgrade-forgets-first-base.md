# The retry of a draft that the upgrade aborted overwrote a newer publish

**Found by** a model tester of the operator's tools.

**Cause.** Release d8e12f5 did not record a draft's base with its key, and the upgrade's abort did not either.

**Fix.** Every abort does.

**Test.** `RetryKeysTest.AnOpenDraftOfFormat1LeavesItsBaseWhenItIsAborted`.

**Cost.** None.
