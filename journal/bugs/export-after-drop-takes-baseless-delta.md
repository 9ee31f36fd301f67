# An export that brought back a dropped table left its deltas unguarded

**Found by** a model tester of [the first fix](export-restore-takes-baseless-delta.md), which guarded a table that the cluster lacks only after a `recover`. Undoing a mistaken drop is a main use of a backup.

**Fix.** Only a cluster's very first version goes unguarded. Telling a dropped table or model from a new one would rest on lists that forget, so an export that seeds a new model needs one `--base` too.

**Test.** `Recovery.AnExportThatBringsBackADroppedTableLeavesItsDeltasGuarded`.
