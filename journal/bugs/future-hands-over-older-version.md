# A future completed with an older version than a blocking call had returned

**Found by** a model tester, in Java by the second cut-over, and once in Python.

**Cause.** The gate's hand-over ended when the reply was put in a mailbox, where blocking calls passed it.

**Fix.** The version is checked again at completion, and a lookup that was passed is repeated with the time that it has left. [One gate for every call](../one-gate-for-every-call.md) has the design and its cost.

The first form of this failed the tester's script, though our test passed: a repeated call's letter still pointed to its old neighbour in the mailbox. The test now has a second future.

**Tests.** `testAFutureThatABlockingCallHasPassedIsLookedUpAgain`, and `test_a_task_that_a_blocking_call_has_passed_is_looked_up_again`.
