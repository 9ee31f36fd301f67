# During a restore, a new reader was told that its model does not exist

**Found by** a model tester, also in 0.1.0. A node with an empty folder was the first to start, and a new reader got `not_found`, which says not to retry. It lasted until the restored nodes were up.

**Cause.** The leader and the empty node showed readers the blank catalog, as those of a new cluster do, though they knew that a restore was under way.

**Fix.** Neither shows a view until the restore has ended, so the reader gets `unavailable`.

**Cost.** None.

**Tests.** `EmptyNodeTest.ShowsReadersNoBlankCatalogDuringARestore`, `Restore.TheLeaderShowsReadersNoBlankCatalogMeanwhile`.
