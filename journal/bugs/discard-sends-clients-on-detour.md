# A discard sent clients round sound routers

**Found by** a model tester who attacked [the fix that caused it](doubting-router-blocks-default-client.md). Half of the readers of a discarded version called the shards for 15 s.

**Cause.** A refused batch asked for a new view only after 20 ms, which a lookup of 12 ms never lasts. So the client, which was behind, blamed the routers.

**Fix.** Such a refusal asks at once. **Test.** `RouterBehindTest.EvenAShortLookupsRefusalMakesTheClientAskWhetherItIsBehindItself`.
