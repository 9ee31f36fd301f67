# A model with no version kept the seats of dropped shards

**Found by** a model tester. A trial version of `default` was held while the only served model shrank, and was then discarded. The dropped shard's nodes stayed seated, so `drain` had no spare,
and `default` could be neither rebalanced nor dropped.

**Cause.** A rebalance fixes the old shard count for every other model with a version or a draft. That count outlived them, in a named model too, and seats were kept for it.

**Fix.** A model with neither a version nor a draft loses its count.

**Cost.** Its next version gets the count for new models.

**Test.** `Membership.AModelWithNoVersionLeftKeepsNoSeats`.
