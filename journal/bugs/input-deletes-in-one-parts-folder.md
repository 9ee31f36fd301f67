# A whole delta was refused if only some ranks had deletes

**Found by** a model tester who attacked [the fix that caused it](input-count-inside-rank-folder.md).

**Cause.** It wanted a whole series for each kind of file, even where the folders' own total showed that no rank was lost.

**Fix.** The files' totals count only if they differ from the folders', and make one series. **Test.** "counted parts in two formats", in `tests/interfaces/test_trainer_outputs.py`.
