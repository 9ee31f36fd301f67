# One damaged row stopped deltas until the next scrub

**Found by** a model tester of the store. Every try failed with "built different rows".

**Cause.** A delta's digest subtracts the row that it replaces, as found in memory.

**Fix.** After such an abort each node checks the current version's memory at once, and the damaged one reloads it. **The first try still fails.** Going on with the two that agree needs the leader to discount the third, and is not done.

**Test.** `DamageTest.ACheckOfOneCopyMendsItsMemoryAtOnce`, `test_damaged_memory.py`. The first try is an expected failure in
`tests/bugs/test_damaged_row.py`.

**Cost.** One pass over the version's memory on each node, after such an abort.
