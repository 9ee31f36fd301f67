# A host crashed if it exited while a thread was stalled in the library

**Found by** a model tester, from a known issue: 11 to 15 of 20 hosts died of SIGSEGV when a signal's handler kept a connecting thread for 3 s.

**Cause.** OpenSSL's exit handler calls ours, which waited 2 s for the threads in the library and then returned regardless. OpenSSL freed what the stalled thread was using.

| Option | Outcome |
|---|---|
| Wait without a limit | Not built. The thread may never run again, or want a lock that the exiting thread holds, so a crash would become a hang. |
| `OPENSSL_INIT_NO_ATEXIT` | Not built. It works only if the host has not used OpenSSL yet. |
| Never return to OpenSSL | Built. |

**Fix.** An `on_exit` handler notes the exit status. If the wait fails, our handler calls `exit` again with that status. glibc supports this, and goes on with the remaining handlers, so
OpenSSL frees nothing. A host that calls `OPENSSL_cleanup()` itself waits for as long as it takes.

**Cost.** In such an exit, handlers that were registered with `OPENSSL_atexit` before ours do not run.

**Test.** `test_a_host_exits_while_another_thread_is_stalled_in_a_connect` stalls a chosen allocation. Three of its four points crashed before.
