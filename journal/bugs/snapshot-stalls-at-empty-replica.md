# Among survivors, a replica with an empty disk stalled snapshots of other shards

**Found by** a model tester. Lookups took half of their deadline. The cause, the fix and the tests are those of [overloaded-router-fails-snapshots](overloaded-router-fails-snapshots.md).
