# A rebalance put all of a shard's hosts in one zone

**Found by** a model tester. New nodes lay in a, a, a, a, b and c. The first shard's hosts took b and c, and losing a lost the current version.

**Cause.** Hosts were chosen greedily, one shard after another.

**Fix.** They are dealt together, and a rebalance that would leave a shard in one zone is refused. See [One test of fitness](../one-test-of-fitness.md).

**Test.** `Hosts.AreDealtTogetherAndNeverAllInOneZone`.
