# An uninstalled release's job deleted the next one's pods

**Found by** a model tester, on real pods. It also closed the new budget.

**Cause.** Helm leaves a hook's objects at an uninstall.

**Fix.** See [the chart's guards](../guarding-the-chart.md).

**Test.** `uninstall` in `make test-kubernetes`.
