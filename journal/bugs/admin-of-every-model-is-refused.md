# A certificate for the models `*` covered "only some models"

**Found by** a model tester. Commands on the whole cluster asked whether a certificate had no pattern.

**Fix.** A grant with the pattern `*` becomes one with none as it is read, so every later question agrees.

**Test.** `SecurityTest.AStarAloneCoversAllModels`.
