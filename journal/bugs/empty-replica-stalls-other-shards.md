# Among survivors, a replica with an empty disk held up lookups of other shards

**Found by** a model tester. With no controller, and a replica of a lost shard restarted empty, lookups of a surviving shard took half of their deadline for 4 s of 6.

**Cause.** The node refused the question for a second opinion for lack of its copy. The question then stayed open, to be tried again every 20 ms, and the lookup waited for any open question to nodes.

**Fix.** A node looks for a newer version and a removal before it looks for its copy, so that refusal is its opinion.
The lookup stops waiting once each candidate says that it is unhealthy and has just shown that it knows no better, as it does with routers. A new question would pass those over too.

**Left.** A node that lacks its copy and says that it is healthy is still waited for. So is any such node by [a wholly cached lookup](empty-replica-stalls-cached-lookups.md).

**Test.** `RefusedOpinionTest.AnUnhealthyNodeThatLacksItsCopyHoldsUpNoOtherShardsLookup`.
