# Another model's publishes cut a version's grace

**Found by** a model tester of unproven suspicions. A grace of 60 s ended after 6 s.

**Cause.** The eight versions that get their whole grace were counted over all models.

**Fix.** They are counted for each.

**Test.** `IsolationTest.QuickPublishesDoNotCutAnotherModelsGrace`.

**Cost.** Up to eight versions of each model wait at once.
