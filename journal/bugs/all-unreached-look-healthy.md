# When no node took connections, `status` counted no shard as unavailable

**Found by** a model tester of [an earlier fix](leader-blip-unseats-healthy.md), which caused it. All nodes came back with a wrong `listen`. Every lookup failed, and the gauges behind the shard alerts stayed at 0.

**Cause.** That fix held misses against a node only while others answered. This is right for moving seats, but the count of live copies shared it.

**Fix.** Copies are counted as before it: after three missed calls, once any node has answered this leader.

**Cost.** A leader that loses the means to call any node cannot tell the difference, so it too reports the shards as unavailable. It still moves no seat.
The earlier fix's test had expected a healthy status there, and no longer does.

**Test.** `UnreachedNode.IsNoCopyThoughNoOtherAnswersEither`.
