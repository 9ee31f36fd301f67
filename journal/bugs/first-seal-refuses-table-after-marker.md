# A table that came after a marker is refused though the folder was then sealed (open)

**Found by** a model tester of recent fixes.

**How it showed.** One step of a job wrote a table and `_SUCCESS`. A minute later the next wrote another table, and sealed the folder. The publish was refused. The manual of `cb1553f8` names a seal as the way past that guess, and that release publishes it. `seal --as-is` gets past it.

**Cause.** `CheckMarker` now judges by the times that the seal recorded, which are those of a later run that died.

**Test.** `test_a_first_seal_vouches_for_a_table_that_came_after_a_marker` is expected to fail.
