# The status page is green while no node can be reached (open)

Found by a model tester of unproven leads. Every shard node advertises a closed port. Lookups fail, and the `status` command warns, since it dials the
nodes itself. The leader's page and metrics, and every `/ready`, show nothing, because heartbeats come to the leader.

No fix has been tried. A node's check of its own address would give false alarms where a host cannot reach its own outside address. The likelier fix
is for routers to report the nodes that they cannot reach.

**Test.** `tests/bugs/test_page_green_while_unreachable.py` is expected to fail.
