# Times from an archive passed for writes, and an older step's did not

**Found by** a model tester of [the fix for tar](untarred-folder-hides-torn-save.md). Python's `tarfile` keeps times as doubles, so half come back up to 120 ns later. A save that then wrote only its IDs was served.
That fix also refused an older step that was copied back with its times, since its equal IDs had an earlier one. We found that a rounded time hid damage from the next seal too.

**Cause.** Any later time counted as a write, and no earlier one.

**Fix.** A time is unchanged up to a microsecond after the recorded one. One that is over two seconds earlier counts as a write only if some file with other bytes went back too.
Without that condition, a model tester got a torn save through with a zip from another time zone. Other bytes count as damage if the time is within a microsecond, or is cut to the second.

**Cost.** A step that is under two seconds older needs `--as-is`. An archive that moves times forward by a zone's hours passes for a save, as does [a copy that loses them](../inputs-that-look-alike.md).

**Test.** `SealTest.AnArchiveThatRoundsTimesWritesNothingAndHidesNoDamage`, the one before it, and `an_older_step_that_is_copied_back_with_its_times` in `test_saves.py`.
