# An export below an older seal was refused

**Found by** a model tester of recent fixes.

**Cause.** [Exact seals](../exact-seals.md) brought it: the export came after the seal, and its own list did not count as a nearer one.

**Fix.** It counts, since it is as exact.

**Test.** `test_an_export_below_an_older_seal_is_restored`.
