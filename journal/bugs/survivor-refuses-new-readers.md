# One flipped bit kept the last replica from new readers

**Found by** a model tester. Its rows were whole, but its `catalog` was damaged, and no lookup or export got any. [An earlier fix](survivor-damaged-catalog.md) had served only running readers.

**Cause.** The node had one copy of the catalog, and a view needs one.

**Fix.** It keeps a spare, and once it has asked its peers, takes that as if one of them had offered it. A stale peer was already harmless, so a stale spare is too, and it can be written 3 s late.

| Rejected | Why |
|---|---|
| A view from the witness record | That catalog may never have come into force, and only nine nodes have one. |
| A view from the copies' manifests | They do not say which were published, or under which number. |
| Two copies in step | Two more syncs before each commit. |

**Test.** `NodeDiskTest.ItGivesANewReaderAMarkedViewToo`. It failed on the first attempt, which synced the file but not its name.

**Cost.** A file of three times the catalog's size, and one more write of the whole catalog at most every 3 s while that changes.
