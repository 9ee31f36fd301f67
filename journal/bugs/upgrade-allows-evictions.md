# A node could be evicted early in an upgrade

**Found by** a model tester, on real pods. It came back with the untried revision.

**Cause.** The job closed the budget only after etcd and the controllers had rolled.

**Fix.** See [the chart's guards](../guarding-the-chart.md).

**Test.** `test_the_rollout_begins_by_forbidding_evictions`.
