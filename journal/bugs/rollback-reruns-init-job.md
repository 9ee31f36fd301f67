# A rollback to the first revision runs the founding job again

**Found by** a model tester, on real pods. The job fails by design, so `helm rollback --wait-for-jobs` fails before it replaces any shard pod.

**Still open.** [The chart's guards](../guarding-the-chart.md) has the attempt. Without that flag the rollback works.

**Test.** `test_the_first_revisions_manifest_has_no_job` is expected to fail.
