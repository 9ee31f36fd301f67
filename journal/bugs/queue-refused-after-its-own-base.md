# Deltas that waited behind their own base were refused

**Found by** a model tester of recent fixes. All but the last were called leftovers.

**Cause.** [The rule's new evidence](../exact-seals.md#evidence-in-place-of-names) brought it. A whole table was dated by its upload.

**Fix.** It is dated by its seal too. One that goes back [still counts as a change](draft-takes-old-delta-of-one-seal.md).

**Test.** `a_queue_behind_its_own_base` and `a_delta_from_before_a_return_to_an_older_save` in `test_saves.py`.
