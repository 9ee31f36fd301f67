# A replica that reached no peer held up every publish

**Found by** a model tester of [the count of progress](replica-trails-deltas.md), which caused it. Each publish that replaced one of two tables waited for the replica again.

**Cause.** A node that lacks a draft's base seals the replaced tables as a head start. That counted as a finished copy, though it brings the rest no nearer.

**Fix.** A head start is no progress. **Test.** `NodeRepairTest.SealingOnlyTheTablesThatADraftReplacesIsNoProgress`.
