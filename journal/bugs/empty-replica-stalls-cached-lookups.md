# Among survivors, a replica with an empty disk delays wholly cached lookups (open)

**Found by** a model tester of [the fix for other lookups](empty-replica-stalls-other-shards.md); it is older than that. For 7 to 12 of 18 clients, such lookups took half of their deadline. None failed.

**Cause,** by reading. A cached lookup's first question can go to that node, and the next goes out only after a quarter of the deadline. The first is then still awaited, since its dead replicas might know better.

**Not fixed.** Asking another shard at once after such a refusal was not tried. Nearly every change to these waits has caused a worse bug than this one.

**Test.** `BatchRunnerTest.KnownGapItHoldsUpACachedLookupThatAsksItFirst` pins the first wait.
