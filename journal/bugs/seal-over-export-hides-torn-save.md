# A torn save over an export was sealed and served

**Found by** a model tester of recent fixes.

**Cause.** [The rule on saves](../exact-seals.md#what-a-reused-folder-kept) brought it. It took evidence only from an earlier seal.

**Fix.** Any whole list gives it. A file that such a list lacks is no news, since it may leave files out.

**Later.** Over another tool's list, [the seal itself is refused](seal-replaces-contradicted-list.md).

**Test.** `SealTest.AnExportsListShowsWhatWasKeptToo`.
