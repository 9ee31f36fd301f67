# A bad upgrade reached zones that it had not rolled

**Found by** a model tester, on real pods. A crashed node of another zone could not start again.

**Cause.** Pods of every revision mounted one ConfigMap.

**Fix.** See [the chart's guards](../guarding-the-chart.md).

**Test.** `test_a_servers_pod_carries_its_own_configuration`.
