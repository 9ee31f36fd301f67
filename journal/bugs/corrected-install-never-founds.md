# No upgrade could correct a first installation

**Found by** a model tester, on real pods. Its shard pods asked for too many cores, and stayed pending for good.

**Cause.** The job asked for a reservation of nodes that had never started.

**Fix.** See [the chart's guards](../guarding-the-chart.md).

**Test.** `install` in `make test-kubernetes` begins with that slip.
