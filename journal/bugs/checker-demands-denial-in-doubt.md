# The checker demanded a denial that servers in doubt may not give

**Found by** CI, where `test_checker.py` failed by chance: beside lone survivors, 69 lookups of a dropped table got `unavailable`.

**Cause.** The checker was wrong. [In doubt](cut-off-reader-denies-table.md), a table's absence is only a guess, since a newer version may have it. That fix taught the checker of models, and not of tables.
The report's "for version N" is the reader's floor, and we first took it for a snapshot. Snapshots do get `unknown_table`. It took a run in which a table was dropped just before two replicas of every shard died.

**Fix.** `unavailable` counts as an answer only if it says that it is such a denial, the lookup is no snapshot's, a version that it may read does lack the table, and the cluster is not in full health.
At first any such version would do, however long ago it had been replaced. Now no full health may have come since, unless a fault has then put a disk back or damaged one.

**Test.** `test_only_servers_in_doubt_may_decline_to_deny_a_table_that_the_newest_version_lacks` and `test_a_doubted_denial_must_come_from…` have a case for each condition. The record of the failed run now passes.
