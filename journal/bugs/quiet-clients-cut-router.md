# Quiet clients had no hedge left when a router was cut off

**Found by** a model tester who tried suspected faults. Short pauses of the routers used up the clients' hedges. When one router was then cut off, half of the clients lost a lookup.

**Cause.** A hedge is earned in 33 calls, which takes a quiet client a quarter of a minute.

**Fix.** A call that follows 250 ms of idleness gets its hedge back if the hedge wins. Refilling with time was rejected: when every server is slow, quiet clients would hedge far more than 3% of their calls.

**Test.** `SavingsTest.AQuietClientDoesNotUseUpItsHedgesOnPausesThatTheyGetItPast`. **Cost.** Up to four more hedges a second for each thread, all of them useful.
