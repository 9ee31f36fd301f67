# A delta that a rollback had doomed waited for a repair

**Found by** a model tester of [the wait for a third copy](../whole-copies.md), which caused it. It heard `conflict` after 68 s.

**Cause.** Conflicts were judged only once the candidate was durable.

**Fix.** They are judged while it waits.

**Test.** `Durability.ADeltaThatARollbackHasDoomedWaitsNoLonger`.
