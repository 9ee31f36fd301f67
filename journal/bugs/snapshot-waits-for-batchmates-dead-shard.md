# Among survivors, a snapshot waited for another lookup's dead shard

**Found by** a model tester. Lookups took half of their deadline. The cause, the fix and the tests are those of [overloaded-router-fails-snapshots](overloaded-router-fails-snapshots.md).
