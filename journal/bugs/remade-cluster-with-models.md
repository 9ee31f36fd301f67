# A router with named models never joined a remade cluster

**Found by** a model tester of the read path. The nodes and controllers were erased and started again. Routers stayed ready, and gave the erased cluster's cached rows.

**Cause.** Each model's `Directory` held its own roll call, and the first to finish changed the identity that they all share. The others then reached the new
nodes, took their "nothing newer" for a good answer, and kept the old views.

**Fix.** Only the default model's directory chooses a cluster. A named model's says that its cluster is gone once the identity has changed, and the router ends all
named engines when it joins, since the new cluster uses the same serials. A router that no leader hears also [confirms each lookup](publish-returns-while-stale.md).

**Tests.** `DirectoryTest.ARoutersNamedModelNeitherChoosesANewClusterNorServesOnInIt`, and `test_a_router_with_named_models_joins_the_new_cluster` on a real cluster.
**Cost.** None seen.
