# An upgrade stopped a second member of etcd

**Found by** a model tester, on real pods. With one machine drained, publishes stalled for 15 s.

**Cause.** A parallel StatefulSet rolls from the highest number down, and does not look at the lower ones.

**Fix.** See [the chart's guards](../guarding-the-chart.md).

**Test.** `be_refused_a_restart_of_etcd_with_a_member_away` in `make test-kubernetes`.
