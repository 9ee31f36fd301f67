# A host still crashed at exit if a thread that had connected ended just then

**Found by** a model tester of [the earlier fix](exit-while-client-closes.md), in about one run of ten.

**Cause.** Connecting reads the certificates on the caller's thread, which leaves OpenSSL's state there. Both the thread's end and `exit()` freed it.

**Fix.** That state is freed once the certificates are read, while `exit()` still waits.

**Cost.** If the host uses OpenSSL on that thread, its random generators there are made again, and so is any pool of asynchronous jobs.

**Test.** In `test_a_host_exits_while_another_thread_closes_its_client`, the closing thread now connects too, and `exit()` waits for its end.
