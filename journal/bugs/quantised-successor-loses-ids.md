# A quantised successor lost its IDs

**Found by** a model tester. A rebuild was quantised for the first time, lacked its IDs and its seal, and was published with a notice that it had been checked.

**Cause.** An earlier table of another shape was ignored, though a served one keeps its rules through `--allow-reshape`.

**Fix.** The shape no longer matters. And packed rows may not come back as `uint8`, or as the other row-wise type of the same size, without `--allow-reshape`.

**Test.** `InputRecordsTest.AnotherShapeInheritsButTheRuleOfHalfTheRowsDoesNot`, which replaces one that demanded the bug.
