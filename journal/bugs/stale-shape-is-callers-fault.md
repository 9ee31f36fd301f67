# A stale table's shape was blamed on the caller

**Found by** a model tester of the fix for [cut-off-reader-denies-table](cut-off-reader-denies-table.md), which had missed this sibling. Beside a survivor that had missed a reshape, a buffer of the published shape got `invalid_argument`.

**Cause.** Buffers are checked against the answer's shapes, and that error ignored the answer's mark.

**Fix.** In doubt, a buffer that does not fit is `unavailable`, with the same explanation. So a caller's real mistake is retried during an outage. Bags that do not add up stay `invalid_argument`.

**Test.** `test_a_shape_or_a_version_that_a_newer_publish_may_have_is_no_final_error`.
