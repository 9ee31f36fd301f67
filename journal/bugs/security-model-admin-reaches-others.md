# One model's administrator reached the others

**Found by** a model tester of the guards. A certificate for `search-*` retired another model's versions with `keep-versions`, and shut its rankers out with `limit`.

**Cause.** Commands that name no model never looked at the caller's models.

**Fix.** `keep-versions --set`, `limit`, `drain`, `undrain`, `forget` and `recover` with a flag need rights to all models.

**Test.** `Commands.ThoseOnTheWholeClusterNeedRightsToAllModels`.
Seen to fail in a build with the fixes taken out.

**Cost.** Such administrators lose those commands.
