# A table that came after a marker is refused though the folder was then sealed

**Found by** a model tester of recent fixes.

**How it showed.** One step of a job wrote a table and `_SUCCESS`. A minute later the next wrote another table, and sealed the folder. The publish was refused. The manual of `cb1553f8` names a seal as the way past that guess, and that release publishes it. `seal --as-is` gets past it.

**Cause.** `CheckMarker` now judges by the times that the seal recorded, which are those of a later run that died.

**Outcome.** [A broken save leaves the same folder](../inputs-that-look-alike.md), so the refusal stays, and the manual has its flag.

**Test.** `a_table_after_the_marker` in `test_saves.py`.
