# A cut-off router's refusal left no time for a retry

**Found by** a model tester who attacked [the fix for cut-off zones](grpc-doubting-router-serves-stale.md). With deadlines under 1 s, half of the calls ended in `DEADLINE_EXCEEDED`.

**Cause.** That fix only renamed the error, after each call had waited for the version.

**Fix.** Once one wait has been in vain, a router with no leader refuses that version and later ones at once, and goes on seeking it. Refusing the first too would fail
callers of a router that has lost only the controllers, at every publish.

**Test.** `test_a_caller_that_knows_of_something_new_is_sent_to_another_router`.
