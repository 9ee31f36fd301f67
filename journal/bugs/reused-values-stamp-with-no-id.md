# `helm upgrade --reuse-values` gave every node a stamp with no ID

**Found by** a model tester who read [the chart's guards](../guarding-the-chart.md), which caused it. It was never released. That tester also saw that the chart had landed before the flag `restore --if-needed`.

**Cause and fix.** With an earlier chart's values, `restore` is absent and not empty. Both now mean the same.

**Test.** `test_without_init_no_node_starts_until_it_is_known_whether_to_stamp_its_volume`.
