# The guard on deltas lapsed for a rollback made before the upgrade

**Found by** a model tester of the operator's tools. After 50 other publishes, a delta with no base was accepted for a table that d8e12f5
had rolled back.

**Cause.** That release did not mark the table, so the guard searched the last 50 outcomes.

**Fix.** Each new leader marks such tables from the outcomes and the retained versions. Doing it in the conversion would have missed a
catalog that 6ff5b9c had converted.

**Test.** `InputRulesTest.ARollbackOfFormat1OutlastsTheHistory`.

**Cost.** None.
