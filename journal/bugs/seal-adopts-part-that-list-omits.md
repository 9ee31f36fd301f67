# A seal adopted a part that the job's own list left out

**Found** as a model tester's lead, and again by another. A table with a part from before or after its plain `SHA256SUMS` was refused unsealed, and served once sealed.

**Cause.** An omitted file counted as unchanged, since a list may be of only some files. [Deltas](seal-adopts-leftover-that-list-omits.md) were already refused.

**Fix.** That exception is deleted.

**Cost.** A whole table that such a list has only some files of needs `--as-is`. Unsealed, it needs a flag too.

**Test.** The two parts beside such a list in `test_saves.py`.
