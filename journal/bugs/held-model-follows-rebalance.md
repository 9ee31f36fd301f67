# A held model took on another model's new shard count

**Found by** a model tester of moves and restores. A new model was held on 3 shards while another was rebalanced to 1, and its next rebuild
went to 1.

**Cause.** A rebalance fixed the count only of models that had a current version.

**Fix.** It does so for every model that has a version or an open draft.

**Test.** `Isolation.ARebalanceLeavesTheShardCountOfAModelThatIsOnlyHeldOrOpen`.

**Cost.** None.
