# Ctrl-C did not end the wait for a shared draft

**Found by** a model tester of the clients. A call on a `Draft` that another thread was using ignored Ctrl-C for 28 s.

**Cause.** It waited for a mutex without looking for signals.

**Fix.** It looks every 50 ms.

**Test.** `test_a_signal_ends_the_wait_for_a_draft_that_another_thread_is_using`.

**Cost.** None.
