# One model's administrator set the shard count of other teams' models

**Found by** a model tester. A certificate for `search-*` rebalanced its model onto one shard, and another team's next model got one shard too. With more shards, it took all the spares. `cb1553f8` has it too.

**Cause.** A rebalance sets the count for new models and seats spares, but only its own model's rights were checked. One with no `--shards` also set that count, to its model's.

**Fix.** A count that is neither the model's nor the cluster's needs a certificate for all models. A rebalance that keeps its model's count leaves the cluster's alone.

**Cost.** The cluster's administrator must grow or shrink first. To give new models a count, a rebalance must change some model to it.

**Test.** `Isolation.OneModelsAdministratorDoesNotSetTheShardCountOfNewModels`, which fails without either half of the fix.
