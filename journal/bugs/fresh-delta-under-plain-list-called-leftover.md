# A new delta under another tool's list was called a leftover

**Found by** a model tester of recent fixes. Dense weights had come between that list and the seal.

**Cause.** [The rule's new evidence](../exact-seals.md#evidence-in-place-of-names) brought it. A list that does not say its time dated its files 0.

**Fix.** It dates them by its own file's time.

**Test.** `a_new_delta_with_a_list_and_later_weights` in `test_saves.py`.
