# The hedging example took the first answer in doubt

**Found** as a model tester's lead. `hedged_grpc.py` returned a stale router's answer, marked, though another had a newer one.

**Cause.** It lacked the second opinion that the manual asks of callers.

**Fix.** It asks on until an answer is sure or all have ended, and keeps the highest version. It heeds word that an exact version is gone.

**Test.** `test_the_hedging_example_gets_a_second_opinion`.

**Cost.** An answer in doubt waits for silent routers, up to the deadline.
