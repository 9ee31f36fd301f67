# A refused base turned off the guard after a restore, once anything was published

**Found by** a model tester of [the first fix](refused-base-disarms-restore.md). After a restore to version 1, `--base 3` was refused, another table was published as 1000003, and a ranker
that had seen 3 returned. A delta without a base was then accepted.

**Cause.** Servers kept only the highest version that a caller had seen, and 1000003 hid the 3.

**Fix.** They also report the next eight below it, and the leader tests each against the numbers that it passed over.

**Rejected.** Guarding every table as soon as a base is refused. A mistyped number would stop all models' hourly deltas.

**Tests.** `RestoreEvidence.AReadersLostVersionStillCountsOnceAHigherOneIsPublished`, and `HelloTest.WhatCallersHaveSeenCountsOnlyWithinOneFounding`.
