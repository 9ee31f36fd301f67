# A dead host was never replaced

**Found by** a model tester. Three hosts died one by one, with spares free, and the current version lost a shard.

**Cause.** Repairs went by seats, and the full replicas had theirs.

**Fix.** Upkeep adds a holder wherever a kept version has too few. See [Holders pass from version to version](../inherited-holders.md).

**Test.** `HostsTest.ADeadOneIsReplaced`.
