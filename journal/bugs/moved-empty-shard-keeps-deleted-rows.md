# After an empty shard had moved, its deleted rows stayed on disk

**Found by** a model tester of [the rule for remade copies](empty-peer-deletes-restored-rows.md), which caused it. A table was dropped beside a pinned version, each replica was drained, and the unpinned rows never left.

**Cause.** A new holder made the empty copy from nothing, though its peers had the original. So in the end no copy counted as a successor.

**Fix.** A node fetches an empty copy like any other, and remakes it only after several searches have failed.

**Cost.** An empty shard that every holder has lost comes back some seconds later. If all its copies are remade, older rows stay until the model's next publish, and `status` says so.

**Test.** `NodeRepairTest.AnEmptyCopyStillReleasesOlderRowsAfterEveryDiskWasReplacedInTurn`.
