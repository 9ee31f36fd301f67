# A dead wide shard failed lookups of healthy lanes

**Found by** a model tester of values and versions. Each call that gave up on a wide shard made the client leave its lane, and hang up on the calls that were out there.
The cause, the fix and the tests are in [lane hopping](lane-hopping.md).
