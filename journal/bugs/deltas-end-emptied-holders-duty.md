# Deltas let a rollout past a node that it had emptied

**Found by** a model tester: under deltas, a rollout through a shard's hosts stalled only when one copy was left.

**Cause.** An emptied holder that cannot make its copy [keeps the duty, and so stays unready](roll-through-hosts-loses-shard.md). But a draft leaves such a holder out, and the duty ended when its last version retired.
The rollout went on until one copy stopped the deltas.

**Fix.** The duty passes to each later version of the model that lacks copies. That replaces the special case for rollbacks.

**Cost.** Such a node tries to fetch each new version, and stays unready until another node has the third copy.

**Test.** `Handover.AnEmptiedHoldersDutyOutlastsDeltasUntilTheCopyIsMadeUp`.
