# `helm template` gave three jobs of one name

**Found by** a model tester who read [the chart's guards](../guarding-the-chart.md), which caused it. It was never released.

**Cause and fix.** Helm takes hooks of one name in turn, and other tools refuse them. Rendered without a cluster, the chart has one such job, as before.

**Test.** `test_rendered_files_have_one_job_of_each_name`.
