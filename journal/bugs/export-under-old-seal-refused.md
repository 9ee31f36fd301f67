# An export below an older seal is refused

**Found by** a model tester of recent fixes. [Exact seals](../exact-seals.md) caused it: the export came after the seal, and its own list does not count as one.

**Still open.** No fix was tried. `test_an_export_below_an_older_seal_is_restored` is expected to fail.
