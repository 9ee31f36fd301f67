# Ordinary lookups of many models got a router killed

**Found by** a model tester. A router of 256 MiB died within about a hundred lookups over 16 models, and peaked at 110 MiB with one.

**Cause.** Each model's engine could have an eighth of the memory in flight, and clients' calls were charged to no account.

**Fix.** A router's engines share that eighth, and take turns at it. We expected this to be enough, but the router still died after 69 lookups. The likely reason, which we did not confirm, is that each of 34 threads' heaps keeps what it has freed.
So each call is also charged to the ledger before its rows are fetched. The ledger measures, trims the heaps, and refuses with `overloaded` if there is still no room.
An engine that waits for its turn polls every 0.5 ms, which saves engines from knowing each other.

**Test.** `QueuesThatShareABudgetStayWithinItAndTakeTurns`, and `ACallThatDoesNotFitIsRefusedAndASmallOneIsAnswered`.

**Needless refusals.** The router then lived, but refused 1,100 to 3,400 lookups, and answered about 1,200. The heaps were the reason: with `MALLOC_ARENA_MAX=2` it refused 5, and answered 2,210.
A router now has only as many heaps as one model's threads need, which here is 12. It refused 163 and answered 1,642. Threads of different models may now wait for a heap, which was not measured.
`test_further_models_bring_a_router_no_further_heaps` shows it.

With one model, the same router refuses about two in three, at 106 MiB. That is the queue's older limit: the answers of waiting lookups may total a quarter of the memory, though only their IDs wait. It was left, since it also bounds those IDs.
