# A woken router denied a model that had been made anew

**Found by** a model tester's record of clients. A router was paused while a model was dropped and published again. The gRPC lookups that waited for it then got `NOT_FOUND`, which nobody retries. 0.1.0 does the same.

**Cause.** They went by name to the old model's engine, which ends its lookups with "was dropped". That is right for a client, which is bound to one model, and not for a caller that names it in each call.

**Fix.** Such a caller gets `UNAVAILABLE` from the engine. Only the router's list of models may deny a name.

**Cost.** A call that is in flight at a plain drop is retried once before it gets `NOT_FOUND`.

**Test.** `ACallerThatNamesADroppedModelIsToldToRetrySinceItMayHaveASuccessor`.
