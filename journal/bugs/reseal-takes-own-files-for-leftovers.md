# Sealing again took a save's own files for leftovers

**Found by** a model tester of recent fixes. A job sealed a delta, rewrote its dense weights, and sealed again. The delta was refused.

**Cause.** Any rewritten file in the folder began another save, even one that is never read.

**Fix.** [One rule](../exact-seals.md#what-a-reused-folder-kept), which compares only the files that are published together. We had thought that a next save with no delta looks the same. But that delta was sent before, and [the catalog knows it](leftover-delta-sent-again.md).

**Test.** `a delta beside later weights` in `test_saves.py`.
