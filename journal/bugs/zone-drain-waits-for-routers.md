# A zone's drain never ended with two routers in it

**Found by** a model tester, on real pods. The first router's successor stayed pending.

**Cause.** Only the nodes' budget knew of `drainZone`. Both now come from one template.

**Fix.** See [the chart's guards](../guarding-the-chart.md).

**Test.** `test_budgets_name_how_many_pods_must_stay`.
