# A fresh marker vouched for yesterday's deletes

Found by a model tester of the input formats. A trainer reused its folder, and wrote `deleted.npy` only when it had deletes. Yesterday's was applied again, and removed a row that had come back.

A marker that was written in place [was trusted](input-older-file-of-earlier-save.md) for all files. A `deleted.npy` is now held to the 30 minutes under any marker, unless `deleted.npy:time` is skipped.

**Cost.** A writer that pauses that long after its deletes needs the flag or a `SHA256SUMS`.

**What remains.** A leftover under 30 minutes old. [Other kinds](input-leftovers-of-other-kinds.md) came later.

Test: `MarkersTest.AFreshMarkerDoesNotVouchForLeftOverDeletes`.
