# A slow save used up a version's grace

**Found by** a model tester of partitions and pauses. Witnesses paused for 12 s during a publish, and the displaced version retired within a
second of their return.

**Cause.** The grace counted from the leader's unsaved edit.

**Fix.** It counts from when the saved catalog no longer keeps the version.

**Test.** `Retention.GraceCountsFromTheSaveThatDisplacedAVersion`.

**Cost.** None.
