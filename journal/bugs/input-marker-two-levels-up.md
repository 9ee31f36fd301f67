# A stale marker was not seen from `out/tables/user`

**Found** as a gap in [the fix for a marker beside the path](input-marker-above-path.md), a model tester's find. A save died between its vectors and its IDs, and only `out/_SUCCESS` showed it.

**Fix.** If PATH is a table's own folder, and its files are over 3 s apart, that level is searched too. Searching every level was rejected: the higher a marker lies, the likelier it is another job's.

**Cost.** A table that keeps its `ids.npy` or old parts, two levels below a marker that is not renewed, needs its own marker or `--skip _SUCCESS`.

**Test.** `MarkersTest.NorMayOneThatIsTwoLevelsAboveATablesOwnFolder`.
