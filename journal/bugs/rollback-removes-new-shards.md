# `helm rollback` removed every replica of a shard

**Found by** a model tester, on real pods. A rollback past a rise of `shards` stopped lookups.

**Cause.** The guard against shrinking was a template.

**Fix.** See [the chart's guards](../guarding-the-chart.md).

**Test.** `be_refused_a_rollback_that_removes_nodes` in `make test-kubernetes`.
