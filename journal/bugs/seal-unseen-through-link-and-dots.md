# A seal went unseen through `link/..`

**Found by** a model tester. A broken save was refused by its real path, and served as `current/../out`.

**Cause.** Paths were made normal as text, which names another folder than the kernel opens.

**Fix.** `NormalPath` leaves a link upwards by its target. The Parquet reader, which had Python's `abspath`, uses it too, and a writer passes its cluster's path on with the dots.

**Test.** `SealTest.HoldsForAPathThatLeavesALinkUpwards`.
