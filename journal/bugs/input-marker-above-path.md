# A stale marker was not seen from a table's own folder

Found by a model tester of the input formats. A save died between `out/user/vectors.npy` and `ids.npy`. With `out` as PATH, `out/_SUCCESS` showed it. With `out/user`, IDs got other IDs' vectors.

Only the folders that are read were searched for markers. Now one beside PATH counts too, if it was written between the files of a table that has no marker of its own.

Holding it to the whole rule would refuse sound input: a table or file that is added to a finished folder, or a job that touches `done` after each publish. `draft write` is exempt, since ranks send their parts before the job ends.

**Cost.** A table that keeps its `ids.npy`, below a marker that is not renewed, needs a `touch` or `--skip _SUCCESS`.

**What remains.** A marker more than [two levels up](input-marker-two-levels-up.md), or older than all of the table's files, says nothing. So none does for a PATH that is one file. `tests/bugs/test_leftovers_and_lost_folders.py` shows both.

Tests: `MarkersTest.AMarkerBesideThePathMustNotComeBetweenATablesFiles` and `test_a_marker_beside_the_folder_shows_two_saves`.

**Since then,** what was left is [refused after an earlier publish](../input-records.md) that had the IDs, the files or a list, and `test_input_records.py` has its tests.
