# An empty node fetched an old version first

**Found by** a model tester, in 6 of 44 repairs. A promotion of 100 rows also once waited 24 s behind a pinned rebuild.

**Cause.** The current version had priority only for its first try, which peers refused until the node had stored its catalog. Whichever retry came next took the shard's one transfer.

**Fix.** When a peer offers an older version, the current one first gets a fresh try. And a transfer that only fills in an older version keeps no newer one waiting, nor does another model's.

**Wrong guess.** To fetch nothing until the catalog is stored. That covers only one reason for a failed first try, and broke a test in which the catalog cannot be read.

**Cost.** A node may run up to eight transfers in place of four.

**Tests.** `NodeRepairTest.FetchesTheCurrentVersionFirstWheneverItsPeersReturn` and `AMissedDeltaDoesNotWaitForTheTransferOfAnOlderVersion`.
