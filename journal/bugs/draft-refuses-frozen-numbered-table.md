# A draft refused the frozen `cat_0` beside a trained `cat_1`

**Found by** a model tester of recent fixes.

**Cause.** [Comparing a rank with its fellows](seal-keeps-leftover-rank-in-draft.md) brought it. It ignored every digit of a path. We had taken that for a mere cost.

**Fix.** It ignores only those in a writer's name.

**Later.** [The controller compares the parts that are sent](../exact-seals.md#evidence-in-place-of-names), and no name matters.

**Test.** `a_draft_with_a_frozen_table_that_is_named_like_a_writer` in `test_saves.py`.
