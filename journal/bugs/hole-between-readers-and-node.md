# A node that only readers could not reach counted as sound

**Found by** a model tester, with loss on the readers' path alone. Lookups went to the other replicas, but `status` counted three, and `safe-to-stop` let one of the two go.

**Cause.** A node was judged by its heartbeats, and by the leader's and its peers' [full-sized calls](../full-sized-checks.md). None of those takes a reader's path.

**Fix.** The leader has a router make the same call, and on a miss each of the others. After three such rounds the node is named. If the routers have reached another node meanwhile, or the leader misses this one too, it also counts as no copy.
No seat moves on the routers' word.

| Option | Verdict |
|---|---|
| A router adds the nodes that it cannot reach to its troubles | Not built. It cannot tell them from nodes that are down, so every death would raise a second warning. |
| A router's heartbeat lists the nodes that its lookups avoid | Not built. An idle link shows nothing, and reading the links' states waits for every busy thread, in the loop that renews the lease. |
| **The leader asks routers to call** | Chosen. The call and its schedule existed. |

**Cost.** One more handshake for each node every 10 to 30 s, and two appended fields. While the hole lasts, `safe-to-stop` refuses that shard's other replicas, and a drain onto the node [ends by naming it](hidden-spare-takes-seat.md).
A router of 0.1.0 gives no verdict, and the node then counts.

**What is left.** A hole only between direct clients and a node, and any hole in a cluster with no router. `test_status_names_a_node_that_a_direct_client_cannot_reach` is expected to fail.

**Tests.** `test_status_names_a_node_that_no_router_reaches`, which was an expected failure, and `UnreachedNode.IsNoCopyIfOnlyRoutersMissIt…`.
