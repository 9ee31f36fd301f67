# A restore retired the only version that every shard had

**Found by** a model tester. Snapshots were two deltas apart, and the operator took 20 s before the rollback, which then got "version 1 is retired".

**Cause.** The same as in [old-shards-delete-rows-of-lost-new-shard](old-shards-delete-rows-of-lost-new-shard.md).

**Fix.** As there.

**Test.** `LostNewShard.TheLastWholeVersionStaysUntilALaterOneIsWhole`.
