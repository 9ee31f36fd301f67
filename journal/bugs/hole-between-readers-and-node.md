# A node that only readers cannot reach counts as sound

**Open.** Found by a model tester, with loss on the readers' path alone. Lookups go to the other replicas, but `status` counts three, and `safe-to-stop` lets one of the two go.

**Cause.** A node is judged by its heartbeats, and by the leader's and its peers' [full-sized calls](../full-sized-checks.md). Readers tell the leader nothing about whom they reach.

None of these was built:

| Option | Verdict |
|---|---|
| A router adds the nodes that it cannot reach to its troubles | It cannot tell them from nodes that are down, so every death would raise a second warning. |
| A router's heartbeat lists them, and the leader warns of a live node that every router lists | The one to try. It needs a new field, and probes of silent nodes that no lookup needs. It misses direct clients. |
| Count such a node as no copy | One overloaded router could then unseat sound nodes. |

**Test.** `test_status_names_a_node_that_no_router_reaches`, which is expected to fail.
