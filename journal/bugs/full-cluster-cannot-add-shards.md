# The manual's only remedy for full nodes was refused on full nodes

**Found by** a model tester. At 92% of the limit, `rebalance --shards 2` got a clean `no_space`.

**Cause.** A rebalance is a new version, so each old node holds its new share beside the kept ones. The refusal is right, and the advice was wrong.

**Fix.** The manual says to make room first. No code changed, and the tester's script still gets its refusal.

**Since.** New nodes [host the full ones' shares](../relieving-full-nodes.md) until the old rows retire.
