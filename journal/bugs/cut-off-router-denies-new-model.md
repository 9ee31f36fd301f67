# A router in a cut-off zone denied a published model or table

**Found by** a model tester who attacked [the fix for a paused router](lagging-router-denies-new-model.md). Half of a ranker's gRPC calls got a final `NOT_FOUND`.

**Cause.** That fix took any node's word, a cut-off one's too.

**Fix.** With no leader, the denial becomes `UNAVAILABLE` if the caller names a version that the router has not heard of, or if the router is in doubt.

A router with no lookups [learns of its doubt from its polls](idle-router-lists-stale-models.md).

**Test.** `test_a_caller_that_knows_of_something_new_is_sent_to_another_router`.
