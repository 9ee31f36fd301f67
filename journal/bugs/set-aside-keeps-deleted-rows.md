# A copy that is set aside keeps deleted rows on the disk

**Open.** Found by a model that read the documents, and confirmed on the store.

**Cause.** A purge copies the live records of served copies. One that is set aside keeps its segments whole until a sound copy replaces it, which takes
one fetch, or its version is retired. So it lasts a day only if no peer has the copy, or the node has no room for it, and no newer versions come.

**Attempt.** The sweep was run over such a copy's chain: 1,000 rows, and a delta with 50 deletes. Every 97th byte of the two files was damaged in turn, and all 787 sweeps failed.
A sweep must read each chunk that has a live record, and then prove its result by the digest.

| Other options | Verdict |
|---|---|
| Carry the damaged chunk over unread, and skip the proof | It rewrites what may be the last copy with no check, which is how [a version was once spoilt](compaction-drops-needed-deletes.md). The chunk keeps its deleted rows, and if it is the one that lists the deletes, nothing says which rows are dead. |
| Delete the copy after a day | It may be the last, on a disk that will read again. A lost version is worse than a late erasure. |

**Test.** `DamageTest.KnownGapAPurgeRemovesTheDeletedRowsOfACopyThatIsSetAside`, which is expected to fail.
