# A lookup spent its time on routers in doubt, and returned withdrawn rows

**Found by** a model tester of [the fix that asks every router](doubting-router-gets-last-word.md), which made it worse. With 12 routers cut off, 12 of 16 clients got rows
that a rollback had withdrawn, though they were connected to sound nodes.

**Cause.** No node was asked while any router was left to dial and ask, and 100 ms were too few for twelve.

**Fix.** Routers and nodes take turns. Asking nodes first was rejected: hundreds of cut-off nodes could crowd out one sound router in the same way.

**What remains.** In that case a client's first lookup now fails, as it did before either fix: it learns of the version, and tries the routers for it. `KnownGapTheFirstLookupOfAVersionThatNoRouterHasHeardOfFails` pins it.

**Test.** `BatchRunnerTest.RoutersAndNodesTakeTurnsAtSecondOpinions`.
