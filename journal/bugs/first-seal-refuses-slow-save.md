# A slow save is refused though it is new and sealed

**Found by** a model tester of recent fixes.

**How it showed.** Two parts of a table were written 40 minutes apart into an empty folder, which was then sealed. The publish was refused. The manual of `cb1553f8` names a seal as the way past that guess, and that release publishes it. `seal --as-is` gets past it.

**Cause.** `CheckUnmarkedTables` now judges by the times that the seal recorded, and a first seal cannot tell a slow save from a reused folder.

**Outcome.** [A broken save leaves the same folder](../inputs-that-look-alike.md), so the refusal stays, and the manual has its flag.

**Test.** `a_pause_between_parts` in `test_saves.py`.
