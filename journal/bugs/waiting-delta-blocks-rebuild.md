# A delta that waited for a long repair blocked a rebuild

**Found by** a model tester. One replica was in a long repair and another was down. A delta or a rollback stayed `committing`, even after its
publisher was killed. A whole publish, which needs no base and would have given the shard its second copy, queued behind it.

**Cause.** The [fix for `undrain`](undrain-stops-rollbacks.md) counted a replica that is fetching the base as working, so the draft lived for
up to an hour. A new draft waits for a committing one that shares a table, and for any committing rollback.

**First fix.** That part was undone, so the draft failed after 10 s. But then [no delta or rollback worked during such a repair](repair-of-second-copy-stops-deltas.md).

**Fix.** The draft waits, and fails once a draft that needs no base queues behind it.

**Test.** `SecondCopy.ItGivesWayToARebuildOfEveryTable`.
