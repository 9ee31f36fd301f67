# During a hold, nodes showed an old pinned version as current

**Found by** a model tester of the core. While a router filled a large cache, a dozen deltas made the current version retire, and new clients got the pinned version 1.

**Cause.** A hold is one number for all models. A view took the newest *retained* version up to that number for current, however old. A node's "required" version was guessed in the same way.

**Fix.** Both go by [the numbers that have been current](publish-returns-before-router.md). If the last one before the hold has retired, the view goes forward to the next. `Describe()` also keeps to
what it has described before, and finds a floor among the versions that are only coming.

**Tests.** `View.AHoldGoesForwardOnceTheVersionBeforeItHasRetired` and `ModelIndexTest.AVersionIsStillRequiredOnceItHasRetired`.

**Cost.** Readers then move to a version whose cache is not warm.
