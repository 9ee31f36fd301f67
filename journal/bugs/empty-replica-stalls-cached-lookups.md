# Among survivors, a replica with an empty disk delayed wholly cached lookups

**Found by** a model tester of [the fix for other lookups](empty-replica-stalls-other-shards.md); it is older than that. For 7 to 12 of 18 clients, such lookups took half of their deadline. None failed.

**Cause.** A cached lookup's first question can go to that node, and the next went out only after a quarter of the deadline. If the next is doubted, the first is still awaited, since its dead replicas might know better.

**Fix.** A question that every connected replica has refused holds up no other, which goes out at the next review, after 5 ms. In 1,000 seeds of the partition simulation that cost 3% more hedges and second opinions, and no more failures.

**Left.** The second wait, for the dead replicas, while every survivor is in doubt. It ends in time for an answer: on real processes, with the control plane down and such a replica, all of 1,935 lookups with 30 ms were answered, on every path.

**Test.** `BatchRunnerTest.NorDoesItHoldUpACachedLookupThatAsksItFirst`, which was the known gap.
