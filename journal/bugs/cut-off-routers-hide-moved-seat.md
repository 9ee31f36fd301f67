# Cut-off routers hid a moved seat from their clients

**Found by** a model tester of partitions. The routers reached no node but still answered clients. A seat moved to a spare, the shard's other replicas died, and a running
client failed for as long as the cut lasted.

**Cause.** A client asks the nodes for views only when no router answers. A cut-off router did answer: "nothing newer".

**Fix.** A router that no node has answered for a second refuses with `unavailable`, unless it has a newer view to give. Fixing the router also mends earlier clients.

**Test.** `DirectoryTest.AClientAsksTheNodesOnceItsRouterIsCutOffFromThem`.

**Cost.** While all routers are cut off, their clients poll the nodes.
