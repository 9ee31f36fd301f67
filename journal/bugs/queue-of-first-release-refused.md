# A delta that release 0.1.0 had sealed was refused when sealed again

**Found** as a model tester's lead, and repeated with that release's `seal`. It took a retry, or a delta that had waited behind another.

**Cause.** [The rule's new evidence](../exact-seals.md#evidence-in-place-of-names) brought it. A publish dated such files by their upload, and a new seal by the old list's time.

**Fix.** Both use the list's time. It costs nothing.

**Test.** `a_queue_that_the_first_release_sealed` in `test_saves.py`.
