# A leftover `date_shard=0` passed for a partition by time

**Found by** a model tester of recent fixes. A dead writer's old rows were served.

**Cause.** [The rule's new evidence](../exact-seals.md#evidence-in-place-of-names) brought it. Any word of the column could be a time's.

**Fix.** The whole name must be one of the six times that Parquet's reader takes with no `skip`. Any other column needs a flag already.

**Test.** `test_only_the_caller_knows_whether_other_partitions_are_writers`.
