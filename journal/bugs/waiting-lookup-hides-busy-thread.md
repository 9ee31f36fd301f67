# A lookup that had waited hid its busy thread

**Found by** us. `AClientPassesOverAThreadThatIsHeldUp` failed in 2 of 120 runs under ThreadSanitizer, and in 14 of 96 on two crowded cores.

**Cause.** Lookups go to the thread with the fewest bytes in flight, and a lookup counts until its callback returns. One that
[steps aside](silent-shard-overloaded.md) counted for nothing from then on, so a thread in its slow callback looked idle, and got every later lookup.
On a crowded machine, a router that is a few milliseconds late is enough. Our own fix caused this, but a lookup that waits for its version has always had the same flaw.

We first suspected [the side door](idle-caller-holds-up-deadlines.md). Printing what the lookup counted for settled it: nothing in all 14 failures, and its full size in all 82 passes.

**Fix.** While such lookups' callbacks run, their bytes count towards the thread again. The limit on bytes in flight does not learn from them.

**Cost.** Two more uses of the queue's lock, only when a lookup has waited.

**Tests.** `ItsCallbackIsLoadAllTheSame`, `AThreadIsPassedOverUntilItsBurdenEnds` and `AClientPassesOverAThreadThatIsHeldUpAfterAWait`.
