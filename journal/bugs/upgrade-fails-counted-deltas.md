# Counted deltas failed while the nodes awaited their upgrade

**Found by** a model tester of the fixes to the control plane. With the controllers upgraded first, every delta with an exact count failed
at its commit.

**Cause.** [Counting on the nodes](delta-parts-overlap.md) needs a report that older nodes do not send. That was known, and wrongly
taken for a cost: the manual allows any order.

**Fix.** While a shard's holders are older, the writers' count is used, as 6ff5b9c did.

**Test.** `InputRules.UntilTheNodesAreUpgradedTheWritersCountADelta`.

**Cost.** Until then, parts that overlap are counted twice.
