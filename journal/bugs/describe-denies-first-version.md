# Describe() said that nothing was published

**Found by** a model tester. It has the cause, the fix and the test of [describe-denies-new-model](describe-denies-new-model.md).
