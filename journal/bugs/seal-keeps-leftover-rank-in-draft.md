# `draft write` sent a rank's leftover folder

**Found by** a model tester. Rank 1 wrote nothing, the job sealed its folder, and each rank's part was sent by itself.

**Cause.** A part of which nothing was rewritten looked like a frozen table.

**Fix.** A part's files are compared with those in the same seal whose paths differ only in a writer's number.

**Later.** [The controller compares the parts that are sent](../exact-seals.md#evidence-in-place-of-names), and no name matters. Ranks that each seal only their own folder still cannot be compared.

**Test.** The drafts with an idle rank in `test_saves.py`.
