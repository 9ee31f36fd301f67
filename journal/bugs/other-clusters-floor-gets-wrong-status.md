# Another cluster's floor got `NOT_FOUND`, and not `FAILED_PRECONDITION`

**Found by** a model tester. The engine had judged the number as its own before `cluster` was compared.
The cause, the fix and the test are [those of another bug](foreign-floor-stops-others-deltas.md).
