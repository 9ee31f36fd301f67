# The chart's restore erased the restored rows

**Found by** a model tester, on real pods. The restored volumes had the live cluster's rows within seconds.

**Cause.** The chart started nodes with the controllers, and had no step that stamps a volume.

**Fix.** See [the chart's guards](../guarding-the-chart.md).

**Test.** `test_without_init_no_node_starts_until_it_is_known_whether_to_stamp_its_volume`, and `restore_snapshots` in `make test-kubernetes`.
