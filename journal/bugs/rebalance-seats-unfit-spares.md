# A rebalance gave new shards to spares that were too small

**Found by** a model tester. With four good spares and two small ones, `rebalance --shards 2` failed with `no_space` each time.

**Cause.** The seats of new shards went to any live spares.

**Fix.** They go to sound spares with the memory for the largest new shard. If those are too few, any are tried as before, since a node's own answer is the one that counts. There is no cost.

**Test.** `NewShards.GoFirstToSparesWithTheMemory`.
