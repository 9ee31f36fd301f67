# Rollbacks beside a large catalog got nodes killed

**Found by** a model tester of [the room for catalogs](pinned-versions-catalog-gets-nodes-killed.md). Nodes of 256 MiB held 160 MiB, with 2,000 tiny tables and 17 pins. Four to six rollbacks in a row then killed up to all three.

**Cause.** A rollback adds a version, up to eight wait to retire, and no node may refuse one. Our room was for the catalog as it stood, and had nothing to spare.

**Fix.** A publish must leave room for ten more versions of the largest kind, and for 16 decoded catalogs in place of 8. The same nodes now take 4 pins, and outlived 18 to 20 rollbacks in six runs of six.

**What failed.** With ten more versions and 8 catalogs, two nodes died at the ninth rollback. With 12, one died in three runs. A heap profile showed no single culprit in a peak of 99 MB for 18 versions:
decoded and encoded catalogs, the witness's record, and three copies of the store's list while it is rewritten.

**Cost.** A publish needs about 2.4 KB free for each table of each version, with those ten. That is 2 MB for 40 tables in 10 versions, and over 100 MB for 4,096 tables. An empty node of 256 MiB takes 29 versions of 2,000 tables, where it took 55.

**Left.** The figure is still measured, and not derived. Several large models that all roll back again and again can pass it. `--dry-run` knows nothing of this room, or of anything else in a node's container.

**Test.** `NodeTest.ItTakesNoDraftWhileALargeCatalogWouldFillItsContainer`, and `DryRunTest.KnownGapItFailsWhereTheyHaveNone` for the dry run.
