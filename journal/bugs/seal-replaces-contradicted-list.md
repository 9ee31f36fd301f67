# A seal replaced a list that showed damage

**Found** as a model tester's lead. A trainer listed its files with `sha256sum`, a copy damaged one, and the folder was then sealed and served.

**Cause.** A seal took any other bytes for a new save's.

**Fix.** It is refused if another tool's list has a file that differs or is gone, since that list may be of this very save. Under one of Sheaf's, other bytes need another time, unless both fall in the list's own tick of the clock.

**Test.** `SealTest.DoesNotReplaceAnotherToolsListThatAFileContradicts` and the one after it, and two histories in `test_saves.py`.

**Cost.** A job that moves from `sha256sum` to seals in one folder needs `--as-is` once. One that gives all its files a fixed time, or rewrites them through a map on tmpfs, needs it always, or a new folder.

**Left.** A damaged copy of a sealed folder that has lost its times [looks like a save over a copy](../inputs-that-look-alike.md). `test_a_damaged_copy_that_is_sealed_again_is_refused` is expected to fail.
