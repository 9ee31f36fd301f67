# After small lookups, a large one stayed with a paused router

**Found by** a model tester: 5 or 6 of 12 clients lost a lookup with a deadline of 1 s.

**Cause.** Latency is a line fitted to calls' sizes. Between 4 and 16 bytes, a cache miss made its slope microseconds a byte, so a large call was expected to take seconds, and no hedge seemed of use.

**Fix.** The slope holds up to four times the largest recent call, and is capped beyond. No estimate keeps a call with a broken server. On a slow link, a first large call may be hedged in vain, within the budget.

**Test.** `TinyCallsDoNotPutOffTheHedgeOfALargeOne`.
