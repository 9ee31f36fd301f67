# One model's drops retired another's way back

**Found by** a model that listed the known faults, and wrote a check for this one. Held versions filled the catalog, and their model's drops
retired the default model's previous content.

**Cause.** A rollback or a drop made room by retiring the oldest version of any model.

**Fix.** It may take the catalog a quarter over its limit, then retires only its own model's versions, and with none left may go half over.
Keeping to its own versions within the old limit would have let one model use up another's room for a rollback.

**Test.** `IsolationTest.AFullCatalogCostsAnotherModelNeitherAVersionNorItsRollback`.

**Cost.** The catalog can reach 24 MiB.
