# A seal hid a half-written file

**Found by** a model tester. A rank died with half of its memory map unwritten. The folder was refused, until the job sealed it. Then half of the table was served as zeros.

**Cause.** A file with a checksum was spared the checks of holes and times, and sealing made neither.

**Fix.** Sealing refuses holes, and records times. It does not replace a list that shows only losses, and no longer lifts the rule on fewer files. See [exact seals](../exact-seals.md).

**Test.** In `SealTest`, `RefusesAFileThatWasOnlyPartlyWritten` and the four after it; `test_a_seal_does_not_show_that_the_last_rank_wrote`.
