# Ordinary lookups of many models got a router killed

**Found by** a model tester. A router of 256 MiB died within about a hundred lookups over 16 models, and peaked at 110 MiB with one.

**Cause.** Each model's engine could have an eighth of the memory in flight, and clients' calls were charged to no account.

**Fix.** A router's engines share that eighth, and take turns at it. We expected this to be enough, but the router still died after 69 lookups. The likely reason, which we did not confirm, is that each of 34 threads' heaps keeps what it has freed.
So each call is also charged to the ledger before its rows are fetched. The ledger measures, trims the heaps, and refuses with `overloaded` if there is still no room.
An engine that waits for its turn polls every 0.5 ms, which saves engines from knowing each other.

**Test.** `QueuesThatShareABudgetStayWithinItAndTakeTurns`, and `ACallThatDoesNotFitIsRefusedAndASmallOneIsAnswered`.
