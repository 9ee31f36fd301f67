# An idle router listed stale models, with no sign of doubt

**Found by** a model tester, beside [the denial of a new model](cut-off-router-denies-new-model.md).

**Cause.** Only lookups heeded a node's word that it is cut off. A router with none went on polling such a node, and tried another at random every 2 s.

**Fix.** While the node that it polls is cut off, a router goes through the others, and moves to the first sound one. If it has no lease, and has heard only cut-off nodes for a second, it is in doubt. `ListModels` then sets `in_doubt`, and a lookup of an unknown model gets `UNAVAILABLE`. Ceasing to poll the cut-off node was simpler, but could lose a lone survivor among many silent nodes.

**Cost.** A new field in `ListModelsResponse`. A router in that state makes up to 20 more requests a second for each model.

**Tests.** `Routers.AnIdleOneLeavesCutOffNodesForOneThatHasNews` and `test_idle_router_in_doubt.py`.
