# A key applied twice after its model was dropped

**Found by** a model tester of the operator's tools. A rerun of Monday's job put its rows over those of the new model with that name.

**Cause.** A drop erased the keys.

**Fix.** They stay, and give `conflict`, as [that entry](key-evicted-by-other-model.md) describes. Returning the old number would tell a
job that remakes the model that it had published.

**Test.** `RetryKeysTest.ARetryDoesNotBringBackADroppedModel`.

**Cost.** Such a job needs a new key.
