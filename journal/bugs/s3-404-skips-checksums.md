# A 404 for the parent's listing skipped its checksums

**Found by** a model tester. After one such answer, files that contradicted a `SHA256SUMS` beside the prefix were published, with no notice.

**Cause.** A folder that is not found was taken to have no checksums, which was meant for what lies above a bucket. But S3 lists even an empty prefix, and the parent of an object is never empty.

**Fix.** In S3 that answer fails the publish, as does one in the search for markers. **Cost.** A gateway that denies the parent's listing with 404 instead of 403 fails it too: put the input one level deeper.

**Test.** `test_checksums_beside_the_prefix_are_read_or_fail_the_publish`, the case "not found".
