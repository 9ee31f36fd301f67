# A row that is damaged in memory is served until the scrub finds it

**Open.** It was a known limit, and a model tester of the store showed it by flipping a bit in a running node.

**Cause.** A row has no checksum of its own, and a lookup copies it as it is. Caches may then keep it.

**Done so far.** The scrub now [always finishes](bug-scrub-never-ends-under-deltas.md) and [keeps its interval](bug-scrub-slows-with-versions.md).
Checking each row as it is served has not been tried. It would add to every slot, and to the read path.

**Test.** `tests/bugs/test_damaged_row.py`, which is expected to fail.
