# A drain evicted all three replicas

**Found by** a model tester, on real pods. While no pod could be created, each eviction allowed one more.

**Cause.** With `maxUnavailable`, Kubernetes adds up only the StatefulSets that still have a pod.

**Fix.** See [the chart's guards](../guarding-the-chart.md).

**Test.** `test_budgets_name_how_many_pods_must_stay`.
