# A rollback to the first revision ran the founding job again

**Found by** a model tester, on real pods. The job fails by design, so `helm rollback --wait-for-jobs` failed before it replaced any shard pod.

**Cause.** The first upgrade deleted the finished job, and the rollback made it anew.

**Fix.** A job that has succeeded stays in every later revision, so a rollback finds it done. A job's spec cannot change, so it carries its own in an annotation, from which later revisions copy it.

**Cost.** One finished job stays. If an operator deletes it, a rollback to any revision that had it fails as before.

**What failed.** A hook, [for the reason given here](../guarding-the-chart.md). We had taken the bug to be that the first manifest has a job at all, and our expected failure said so. Not built: steps that skip themselves by a variable
from the record, since a job that founded nothing would then show as complete.

**Test.** `undo_the_first_upgrade` in `make test-kubernetes`.
