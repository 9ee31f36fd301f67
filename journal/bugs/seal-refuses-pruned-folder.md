# A folder cannot be sealed again after a table is removed on purpose

**Found by** a model tester of recent fixes.

**How it showed.** One of two tables was removed from a sealed folder, and the next seal was refused. Release `cb1553f8` seals and publishes it. `seal --as-is` gets past it.

**Cause.** `CheckHasLostNothing` refuses any folder that has only lost files, since an accident leaves the same one.

**Outcome.** [A broken save leaves the same folder](../inputs-that-look-alike.md), so the refusal stays, and the manual has its flag.

**Test.** `a_removed_table` in `test_saves.py`.
