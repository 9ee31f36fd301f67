# A cache kept rows of zeros after they were trained

**Found by** a model tester of the read path, with a client that refilled its cache while the shard nodes were away. 1,500 of 2,000 trained rows came back
as zeros, marked found, under the new version.

**Cause.** To save a cache miss for each ID, a batch reads a status only if the row begins with eight zero bytes, and otherwise says "found". A refill asks for
checksums in place of rows, and the checksum of a zeroed row is not zero. So an ID that a router had marked unavailable arrived as found, with the very checksum
of the old row of zeros, and the refill kept that row.

**Fix.** A batch of checksums reads every status (`Batch::Assemble`). Pooling makes the same inference, rightly, since it sees only real rows; it now checks that.
Having servers send 0 for such IDs was rejected: a client would stay wrong beside any older server.

**Test.** `BatchTest.AReplyOfChecksumsKeepsEachStatus`. The cache's own tests missed it because their fake host bypasses `Batch`.

**Cost.** One status read for each ID of a refill. Lookups are unchanged.
