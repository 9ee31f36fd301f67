# A model could be dropped while it was exported

**Found by** a model tester. `drop-model` needed no `--force`, and the export failed with `not_found`.

**Cause.** Nodes counted only lookups as reads, and kept nothing about a scan between its chunks.

**Fix.** An export names itself in each call, and a node reports its model as read until it says that it has ended, or is silent for a minute.
The node confirms that end only once the leader has answered a later heartbeat.

**Not chosen.** Counting each chunk as a read would refuse the drop for a minute afterwards, which breaks scripts that back a model up and then drop it.
Counting only a cursor that is not at its end would leave a gap between any two tables.

**Test.** `test_a_model_is_not_dropped_while_it_is_exported`. At first it failed with the fix too: it paused the export at a moment when that might not have
begun to read, or might have ended. A paused shard now holds the export in the middle.
