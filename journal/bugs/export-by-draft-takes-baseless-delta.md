# An export that was restored through a draft left its deltas unguarded

**Found by** a model tester of the guards on restores. [One account](old-export-takes-baseless-delta.md) has the cause, the fix and the test.
