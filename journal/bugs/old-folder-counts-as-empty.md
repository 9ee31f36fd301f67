# A folder with three damaged records was taken for empty

**Found by** a model tester. A folder of `58e08e7`, with a bit flipped in its catalog, its witness record and its list, joined another cluster and lost its rows.

**Cause.** It had no mark, and nothing looked at its segments.

**Fix.** Segments beside a damaged list, with nothing that names their owner, rule out every catalog. `sheaf restore` can still stamp the folder.

**Test.** `NodeDiskTest.AnUnmarkedFolderKeepsItsRowsThoughEveryRecordIsDamaged`.

**Cost.** If it is the node's own folder, an operator must erase it.
