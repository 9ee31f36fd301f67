# One empty part makes the rest of a queue of deltas look left over

**Found by** a model tester of [the rule on saves](../exact-seals.md). `763d0d77` has it too.

**Cause.** An empty part from memory dates a draft's sealed delta by its upload, which is later than the deltas that still wait.

**Still open.** No fix was tried, and no test shows it yet.
