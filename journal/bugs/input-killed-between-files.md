# With no marker, a save that died between two files was published

Found by a model tester of the clients and connectors. A trainer reused its folder, and was killed after `ids.npy`. Yesterday's vectors were served under today's IDs.

Times were compared only under a marker. Now the files of a table that no marker or list covers are held to [the same rule](input-older-file-of-earlier-save.md), and `--skip NAME:time` lifts it.

**Cost.** A table whose writer pauses for over 30 minutes between files needs a `_SUCCESS`, a list or the flag.

**What remains.** What remains of that rule, and a writer that died between two tables, which looks like one that left a table alone. [Parquet](parquet-half-overwritten.md) is now held to it too.

Test: `MarkersTest.WithNoMarkerEachTableMustBeOfOneSave`.

**Since then,** what was left is [refused after an earlier publish](../input-records.md) that had the IDs, the files or a list, and `test_input_records.py` has its tests.
