# One model's publishes hid another's stall

**Found by** a model tester of [the wait for a third copy](../whole-copies.md), which caused it. A delta waited over 120 s for a replica that reached no peer.

**Cause.** The leader added up the counts of all models of a shard, and each seal of another model raised the sum.

**Fix.** Each model has its own clock. A seat passes on only when all have stalled, since one model may be queueing behind another.

**Test.** `Durability.OneModelsProgressHidesNoStallOfAnother`.
