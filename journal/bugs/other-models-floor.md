# Another model's version passed as a floor

**Found by** a model tester of values and versions. A client that had read version 2 accepted `min_version=1`, another model's; a new client refused it.

**Cause.** The client raised the floor to what it had seen before the engine checked it. **Fix.** A lookup keeps its caller's own floor, and that is checked too, also beside a snapshot's number.

**Test.** `BatchRunnerTest.AnotherModelsVersionIsNoFloorThoughTheClientHasRaisedIt`. **Cost.** None.
