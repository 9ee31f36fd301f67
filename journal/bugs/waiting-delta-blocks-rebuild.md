# A delta that waited for a long repair blocked a rebuild

**Found by** a model tester. One replica was in a long repair and another was down. A delta or a rollback stayed `committing`, even after its
publisher was killed. A whole publish, which needs no base and would have given the shard its second copy, queued behind it.

**Cause.** The [fix for `undrain`](undrain-stops-rollbacks.md) counted a replica that is fetching the base as working, so the draft lived for
up to an hour. A new draft waits for a committing one that shares a table, and for any committing rollback.

**Fix.** That part is undone: the draft fails after 10 s, as before. Its message now names repair among the causes.

**Not chosen.** Letting a rebuild begin beside a committing draft, or failing that draft once another queues. Both add rules to admission, for a wait that the
`undrain` case does not need.

**Test.** `Durability.ADeltaWhoseSecondReplicaIsInALongRepairFailsAndLetsARebuildBegin`, which replaces the test of the wait.

**Cost.** Such a delta or rollback must be tried again after the repair.
