# A lookup of live shards failed with its neighbour

**Found by** a model tester who tried suspected faults. Five lookups left together, one needed a dead shard, and all failed.

**Cause.** They shared one call to a router, which fails a call as a whole.

**Fix.** When a router refuses with `unavailable`, the batch's lookups start again separately, and so do all others for 5 s. Always asking for a partial reply was rejected: an overloaded router
would then answer late in place of refusing, and holding back depends on those refusals.

**Test.** `BatchRunnerTest.LookupsGoSeparatelyWhileARouterLacksAShard`.

**A silent shard** gave `deadline_exceeded`, as overload does, and neighbours still failed together: with two routers and one shard paused for 1.5 s, 598 of 600 lookups of the live shard. To separate lookups at every such refusal would add calls just as an overload begins.
So the router now says why. Its refusal carries a reason if the shard's replicas have said nothing for half of the call's time, while another shard has answered. The client then separates them, in the eighth of their time that is left. All 600 are answered.
`SoDoTheyOnceItHasWaitedForASilentOne…` and `ARouterSaysThatAShardIsSilent…` show it. Older clients ignore the reason, and hand it to their programs as a number with no name.

**Cost.** More calls while a shard is down.
