# A leftover delta undid a rebuild under a new name

**Found by** a model tester of recent fixes.

**Cause.** [The catalog's memory of deltas](leftover-delta-sent-again.md) had replaced a guard in the seal, and a new model did not inherit it.

**Fix.** It does, as of the moment at which its table is made.

**Test.** `InputRecordsTest.NorARebuildUnderANewName`.
