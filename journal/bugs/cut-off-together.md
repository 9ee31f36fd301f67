# Nodes that were cut off together vouched for their old version

**Found by** a model that read the code after [the fix for one node](node-just-cut-off.md).

**How it showed.** One replica of each shard and one of two routers kept each other, and lost all other servers. After a publish had returned, clients that
could reach both routers got the older version: 5 to 11 of 180 lookups. Direct clients did not show it on real processes in four runs. The simulated nodes said that they were serving for as long as the cut lasted.

A model tester also showed it for one node that lost its peers 40 s after the leader: only rounds that asked strangers counted as unanswered, and those had grown rare. Its check passes with this fix.

**Cause.** Any peer's answer kept a node from saying that it was cut off. And a router that had only such a doubtful word passed the answer on as its own, sound one.

| Option | Outcome |
|---|---|
| Use the rule for readiness: most witnesses within 10 s | Rejected: a publish waits only 3.25 s for a silent node. |
| Most witnesses within the 2.5 s that a leader's word lasts | Chosen. No leader can publish without most witnesses, so one of them would know. |
| Ask that of a node whose leader answers, but has no proof | Rejected: such a leader publishes nothing, and keeps others from leading. Every node would be in doubt whenever most witnesses are down. [It proved necessary](unproved-leader-ends-pairs-cut-off.md). |
| A flag in the router's reply | Rejected: the client's second question would go to the same router. Its health makes the client choose another. |
| The router says that it is cut off | Rejected: clients drop such a router's partial answers, since it reaches no shard. This one does. |
| Refuse to answer | Rejected, as for a lone survivor: these may be the last replicas. |

**Fix.** A node with no leader asks the witnesses in every round of gossip, and says that it is cut off unless most have answered in time. A router that has relayed a lookup on such nodes' word alone says that it is in doubt, in that
reply and for a second. Clients then ask another server, as they do after a node's doubt.

**Cost.** Without a leader, each node calls up to nine witnesses every second, not every 4 s. With the controllers and most witnesses down together, all servers are in doubt. They still answer, but a lookup
may spend most of its deadline asking around. Frames have a new health, 4, which earlier clients take for unhealthy: they avoid that router, and drop its partial answers.

**Left.** A reader that reaches only such servers gets their version, as it does a lone survivor's. So does [a gRPC caller that asks no other router](grpc-doubting-router-serves-stale.md).

**Tests.** `NodeDiskTest.NodesThatAreCutOffTogetherSaySoWithinTheirLeaseButNotWithMostWitnesses`, `Routers.OneThatHasOnlyTheWordOfNodesThatAreCutOffSaysSoInItsAnswer` and `test_cut_off_nodes.py`.
