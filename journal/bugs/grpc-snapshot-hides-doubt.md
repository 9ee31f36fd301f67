# gRPC gave a discarded version with no sign of doubt

**Found by** a model tester of [second opinions for snapshots](drop-gets-no-second-opinion.md). A cut-off router served `exact_version` 10 s after the discard, with `in_doubt` unset.

**Cause.** The mark was left off for an exact version, on the guess that only a newer one can make an answer stale.

**Fix.** Every answer has it.

**Test.** `test_the_answer_says_that_it_is_in_doubt`.
