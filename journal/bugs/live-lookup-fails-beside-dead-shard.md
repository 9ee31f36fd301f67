# A lookup of live shards failed with its neighbour

**Found by** a model tester who tried suspected faults. Five lookups left together, one needed a dead shard, and all failed.

**Cause.** They shared one call to a router, which fails a call as a whole.

**Fix.** When a router refuses with `unavailable`, the batch's lookups start again separately, and so do all others for 5 s. Always asking for a partial reply was rejected: an overloaded router
would then answer late in place of refusing, and holding back depends on those refusals.

**Test.** `BatchRunnerTest.LookupsGoSeparatelyWhileARouterLacksAShard`.

**Cost.** More calls while a shard is down. For the first second in which a shard is silent and not dead, a router's refusal says `deadline_exceeded`, and neighbours still fail together. `BatchRunnerTest.KnownGapTheyFailTogether…` pins that.
