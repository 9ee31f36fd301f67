# A model that was yet to come was taken for dropped

**Found by** a model tester of recent fixes. A module was called before its model's first publish, and failed for ever after it.

**Cause.** [Closing dropped models' clients](torch-keeps-every-dropped-model.md) brought it. Both cases say `not_found`.

**Fix.** The error is kept only if the client has read a version.

**Test.** `test_a_model_that_is_yet_to_come_is_not_taken_for_dropped`.
