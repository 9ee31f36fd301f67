# A table's sealed folder is refused after a publish of its lone file

**Found by** a model tester of recent fixes. [Exact seals](../exact-seals.md) caused it: the folder is said to lack a seal of the whole save, though it has the same seal as before.

**Still open.** No fix was tried, and it has no test yet.
