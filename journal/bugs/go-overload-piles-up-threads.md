# A busy Go ranker died of thread exhaustion

**Found by** a model tester, under overload, or at 20,000 requests a second with one shard paused. In one dump, 1,354 of 1,362 threads waited for the engine's queue lock.

**Cause.** Go bounded the lookups that *wait* in C, but not those that *start* there. For each call that blocks, Go starts a thread, which takes the next goroutine to the same lock.

**Fix.** All of a lookup's short calls pass one semaphore, with a place for each processor: allocating, starting, cancelling, freeing, and opening a snapshot. The deadline is read after that wait.
It costs three uses of a channel for each lookup.

**Test.** `TestALookupWaitsInGoWhileOthersAreHeldUpInC`.
