# A rollout through draining nodes erased versions

**Found by** a model tester. A shard's replicas were being drained while a rollout gave each an empty disk, and waited for `/ready`. Each was ready within seconds, so the last disk went before any successor was full.

**Cause.** The leader released a draining holder as soon as it said that it lacked a copy, and a node with no duty is ready. [The earlier fix](roll-onto-small-nodes-loses-shard.md) kept only a holder that refused or stalled.

**Fix.** [One rule](roll-through-hosts-loses-shard.md) covers all three. A source that is silent for less than `replace_after_s` still counts, since a release is final.

**Cost.** An emptied, draining node fetches copies that it will soon drop.

**Test.** `Handover.AnEmptiedDrainingNodeStaysAHolderWhileItsSuccessorFills`.
