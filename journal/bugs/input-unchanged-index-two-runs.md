# An index that was older than all its shards vouched for a mixture

Found by a model tester of the rules on input. A copier left the unchanged index alone, and died after one shard. All shards were newer than the index, which
was taken to mean that they were of one run, and the version had tables of two days.

Now the oldest shard stands in for such an index, under [the same rule, at the same cost](input-stale-success-large-parts.md).

Test: `MarkersTest.TheFilesOfAnIndexMustBeOfOneRun`, whose last case used to expect the mixture to pass.
