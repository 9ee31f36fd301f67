# A restarted router was ready, though the nodes turned one model's connections away

**Open. Found by** a model tester, in one of five rolls of routers beside full nodes. All three became ready, and one model then failed every lookup for 40 s.

**Cause.** A router is ready once it has a view of every model and hears a node. Each model's threads make their own connections for lookups, which readiness does not look at.

**No fix was tried.** Demanding those connections would also keep every restarted router unready beside a model whose nodes are all dead, and so stop a rollout that the other models may need.
The router would have to tell a node that refuses it from one that is down.

**Test.** `StartingRouterTest.KnownGapNorWhileNoNodeTakesThatModelsConnections`.
