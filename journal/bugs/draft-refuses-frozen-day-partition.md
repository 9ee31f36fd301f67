# A draft whose parts are two days' folders is refused

**Found by** a model tester of recent fixes. The folder above them was sealed after each day.

**Cause.** [The rule's new evidence](../exact-seals.md#evidence-in-place-of-names) brought it. The controller sees no names.

**Outcome.** [An idle rank leaves the same seals](../inputs-that-look-alike.md), so the refusal stays, and names its flags. The manual says so.

**Test.** The drafts with an idle rank in `test_saves.py`.
