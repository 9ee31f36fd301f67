# One `seal --as-is` makes a queue of deltas look left over (open)

**Found by** a model tester of recent fixes. Five deltas waited in one folder, and the fourth seal had that flag. The third and fourth were refused. No row was wrong.

**Cause.** The flag makes all files one save, and [the third delta of one save](draft-takes-old-delta-of-one-seal.md) looks like the first, sent again. That fix brought it.

**Not tried.** Keeping the earlier dates beside the new one, for this check alone. `--skip '*:time'` gets past it.

**Test.** `test_a_queue_outlasts_a_seal_as_is` is expected to fail.
