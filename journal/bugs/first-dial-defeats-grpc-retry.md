# A cut-off router held a new model's gRPC calls until their deadline

**Found by** a model tester of the first fix for [slow first connections](slow-first-connections.md), which caused it. One of two routers was cut off from one shard, and a new model was published.
Of 20 gRPC calls with 3 s and a retry policy, 7 or 8 got `DEADLINE_EXCEEDED`. Before that fix, all were answered.

**Cause.** A call waited for a first dial until its deadline, in routers too. So the router never said `UNAVAILABLE` in time for a retry on the other.

**Wrong guess.** That only a router that has just started makes first dials, and that its callers would merely hear later. Each model makes its own.

**Fix.** A router's calls do not wait for first dials beyond half of their time, or 1.5 s. All 20 calls are answered again.

**Cost.** A router whose own first connections are slower than that refuses, or answers in part, with time to spare. Its callers try again.

**Test.** `SlowFirstDialTest.ARouterLeavesItsCallerTimeToAskAnother`.
