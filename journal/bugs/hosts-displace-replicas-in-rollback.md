# Hosts' refusals stopped a rollback that two replicas held

**Found by** a model tester. After a hosted rebalance one replica died, and each rollback got `no_space` from a spare.

**Cause.** Stand-ins that refused stayed listed. Once two were hosts of the shard, they passed for the version's replicas.

**Fix.** They are unlisted, and a refusal aborts only when two copies are out of reach. See [Holders pass from version to version](../inherited-holders.md).

**Test.** `HostsTest.TheirRefusalsDoNotStopARollbackThatTwoReplicasHold`.
