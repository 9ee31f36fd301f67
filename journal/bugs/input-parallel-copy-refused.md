# A whole parallel download is refused without a flag

Found by a model tester of the rules on input. A shard that was still in flight when the index arrived looks like one of a later run. The refusal said to touch
the index, which a read-only mount does not allow. It now names a flag, and a matching `SHA256SUMS` makes that needless.

A second attempt looked for something else that could tell the two apart. Take a folder with a marker and parts A and B, all made at once, where B was last written a minute later. Either B was slow, or
[a later run rewrote it in place and died](input-stale-success-large-parts.md).

| Evidence | Why it cannot decide |
|---|---|
| Birth, change and modification times, inode, size | They are equal in both histories. |
| Each file's own CRC or header | B is whole in both. |
| `_SUCCESS`, an index, `.metadata` | They hold names, shapes and offsets, which two runs share. |
| Parquet's `_metadata` | Sizes and ranges, which [two runs can share](parquet-metadata-int8-two-days.md). |
| Notes in the headers | [Unequal ones show a mixture](input-parts-with-other-notes.md). Equal ones, such as `format`, show nothing. |
| One list of all the files' checksums | It decides, and is obeyed. |

So content decides only where the writer recorded it. Otherwise accepting the copy means accepting the mixture, and a refusal is the lesser harm.

**Test.** `MarkersTest`, and `test_a_slow_parallel_copy_needs_the_flag_that_its_refusal_names`.
