# After three interruptions, a sound repair no longer counted

**Found by** a model tester of [the count of progress](replica-trails-deltas.md), which caused it. A delta settled for two copies beside a replica that was advancing.

**Cause.** Three failed transfers stopped the count until a copy was whole, however well the fourth went.

**Fix.** A transfer that gets further than any before it counts, and clears the failures. Eight that get no further stop the count. With no such limit, a link that flaps for ever would block every publish.

**Cost.** A repair that can never end holds publishes up for eight tries. **Test.** `NodeRepairTest.ARepairThatOnlyEverStartsAgainCountsNoProgressUntilItGetsFurther`.
