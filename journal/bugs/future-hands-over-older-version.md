# A future completed with an older version than a blocking call had returned

**Found by** a model tester, in Java by the second cut-over, and once in Python.

**Cause.** The gate's hand-over ended when the reply was put in a mailbox, where blocking calls passed it.

**Fix.** The version is checked again at completion, and a lookup that was passed is repeated with the time that it has left. [One gate for every call](../one-gate-for-every-call.md) has the design and its cost.

**Tests.** `testAFutureThatABlockingCallHasPassedIsLookedUpAgain`, and `test_a_task_that_a_blocking_call_has_passed_is_looked_up_again`.
