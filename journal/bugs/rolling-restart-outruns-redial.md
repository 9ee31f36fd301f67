# A rolling restart outran the readers' redialling

**Found by** a model tester of the operator's tools. Two routers were each away for 4.5 s, in turn. Clients failed for up to 5 s although one was serving.

**Cause.** After refused dials a link waits up to 5 s, and nothing cut that short when the other router went.

**Fix.** When an open link is lost, the links that are waiting dial at once, at most every 100 ms. Dialling whenever a call has no candidate was rejected: thousands of clients would
hammer a dead shard's addresses.

**Test.** `LinksTest.LosingAPeerEndsTheWaitForTheOthers`. **Cost.** One more dial of each dead peer for each link that is lost.
