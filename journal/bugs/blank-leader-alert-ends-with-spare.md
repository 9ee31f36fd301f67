# An empty node that came and went ended a blank leader's alert

**Found by** a model tester. With etcd lost and every node that had rows down, `sheaf_controller_awaited_nodes` fell to 0 once an empty spare had run and stopped.

**Cause.** The gauge counted every seat only while no node was listed, and a dead node stays listed.

**Fix.** It does so while no node is up. There is no cost.

**Test.** The one on that gauge in `tests/scenarios/test_founding.py`.
