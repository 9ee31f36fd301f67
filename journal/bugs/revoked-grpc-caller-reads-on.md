# A revoked certificate read new rows through calls that it had begun earlier

**Found by** a model tester, who sent 20 calls' headers before a revocation and their requests 40 s after it. All were answered. Health watches stayed open too.

**Cause and fix.** The gate ran only at a call's headers. See [the rule](../judging-open-calls.md), which also has a first fix that failed.

**Test.** `test_grpc_calls_that_began_before_a_revocation_end_with_it`.
