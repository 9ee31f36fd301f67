# An interrupted Python publish hid that it had published

**Found by** a model tester of the clients. A scheduler's time-out came after the decision. The caller saw only its own exception, and the
version was current.

**Cause.** The binding raised the handler's exception and dropped the result.

**Fix.** It still raises that exception, with a note that gives the version, or the unknown outcome and its key. It looks for signals once
more before it returns, so that one which came during the last wait gets the note too. A signal that comes after the return is like any
other between two statements.

**Test.** `test_a_signal_handlers_exception_says_that_the_commit_may_have_happened`.

**Cost.** None.
