# A lookup in a branch can overtake an earlier one (open)

**Found by** a model tester of recent fixes. Under `torch.compile`, one inside `torch.cond` had an older version than the lookup before it.

**Cause.** [The chain of lookups](compiler-swaps-lookups.md) is kept for each graph, and a branch is one of its own.

**Not yet tried.** Pass the last version through the branch's operands.

**Test.** `test_inductor_keeps_lookups_in_their_order[True]` is expected to fail.
