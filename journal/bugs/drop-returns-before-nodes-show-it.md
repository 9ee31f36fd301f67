# With slow disks, removed rows were read after the command had returned

**Found by** a model tester of the leases, with syncs of 100 ms: after 5 of 5 drops, and as many discards. It has the cause, the fix and the test of
[dropped-model-still-read](dropped-model-still-read.md).
