# A copy that is set aside keeps deleted rows on the disk

**Open.** Found by a model that read the documents, and confirmed on the store.

**Cause.** A purge copies the live records of served copies. One that is set aside keeps its segments whole until a sound copy replaces it, which takes
one fetch, or its version is retired. So it lasts a day only if no peer has the copy, or the node has no room for it, and no newer versions come.

**Options,** none of them built:

| Option | Verdict |
|---|---|
| Sweep it too | Which records are dead follows from the newer layers, and one of the layers is what cannot be read. Sound segments could be cleaned in part, but never the damaged one. |
| Delete it after a day | It may be the last copy, on a disk that will read again. A lost version is worse than a late erasure. |

**Test.** `DamageTest.APurgeRemovesTheDeletedRowsOfACopyThatIsSetAside`, which is expected to fail.
