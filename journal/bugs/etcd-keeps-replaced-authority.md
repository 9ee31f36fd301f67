# A leaked key of etcd outlived its authority

**Found by** a model tester, on real pods. After the manual's steps the old key wrote, and the new one was refused.

**Cause.** etcd reads its authorities only as it starts, and the manual said that nothing restarts.

**Fix.** See [the chart's guards](../guarding-the-chart.md).

**Test.** `trust_a_second_authority_in_etcd` in `make test-kubernetes`.
