# Another cluster's disk was erased if its catalog was damaged and its other records failed one read

**Found by** a model tester of [the fix for a damaged catalog](foreign-disk-damaged-catalog.md). The records read again after seconds, but by then the node had stored
its own cluster's catalog, and it went on to delete the segments.

**Cause.** `DiskTraces` took a record that could not be read for one that was absent, and was read only once.

**Fix.** If a record may yet be read, and the other shows no owner, the catalog counts as unread. The folder stays read-only, and the node tries again.

**Test.** `NodeDiskTest.ADiskWithADamagedCatalogIsNotTakenForEmptyWhileItsOtherRecordsCannotBeRead`, which also has the node's own disk heal.

**Cost.** A node's own disk in that state waits until a record reads, or it is emptied. `status` names it.
