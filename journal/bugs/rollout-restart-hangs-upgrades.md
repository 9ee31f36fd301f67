# `kubectl rollout restart` hung the next upgrade

**Found by** a model tester, on real pods. The job kept a zone reserved, and the budget closed.

**Cause.** It deletes pods by the chart's label, but waits for Kubernetes' own count.

**Fix.** See [the chart's guards](../guarding-the-chart.md).

**Test.** `upgrade_every_role` in `make test-kubernetes` begins with that command.
