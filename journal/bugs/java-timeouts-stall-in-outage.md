# `orTimeout` held up all of a JVM's timeouts

**Found by** a model tester. With one shard paused and 5,000 lookups a second, timeouts of 100 ms fired after up to 4.7 s, also those of unrelated futures.

**Cause.** The JVM's one timer thread waited for the library to end each lookup, because the library might still write the buffers.

**Fix.** It never writes a future's buffers now, so a cancel only asks. [One gate for every call](../one-gate-for-every-call.md) has the design and its cost.

**Test.** `testAFutureThatIsCancelledWithItsAnswerAtHandWritesNothing` pins what made the wait needless. The delay itself has no test, since that would be timed.
