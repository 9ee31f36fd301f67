# A member of the chart's etcd that lost its volume crashed for ever

**Found by** a model tester, on real pods, also after the manual's `member remove` and `member add`.

**Cause.** It always started as one of a new cluster, and no value could say otherwise.

**Fix.** One more step in the manual: see [the chart's guards](../guarding-the-chart.md). Without that step, etcd still refuses to start.

**Test.** `replace_a_member_of_etcd` in `make test-kubernetes`. The tester's script follows the earlier manual, and passes only with the step added.
