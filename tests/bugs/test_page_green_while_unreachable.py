import pytest

from tests.bugs.support import StillBrokenError, must_hold
from tests.checker.service import eventually
from tests.scenarios.support import Cluster, new_rows
from tests.scenarios.test_reach import advertise, unreached

SIGNS = ("unavailable_shards", "under_replicated_shards", "warnings")


# Not strict: on a busy machine a node can look silent for a moment.
@pytest.mark.xfail(strict=False, raises=StillBrokenError, reason="only the status command dials the nodes")
def test_the_leaders_metrics_show_that_no_node_can_be_reached(cluster: Cluster) -> None:
    cluster.publish({"t": new_rows(range(10))})
    processes = cluster.processes()
    advertise(cluster, {name: processes[name]["http_address"] for name in cluster.names("shard")})
    assert eventually(lambda: unreached(cluster) and cluster.status()["under_replicated"] == 0)
    leader = cluster.status()["leader"]

    def shows_it() -> bool:
        return any(cluster.metric(leader, f"sheaf_controller_{sign}") for sign in SIGNS)

    eventually(lambda: not shows_it(), 5)  # The restart's own traces.
    must_hold(eventually(shows_it, 10), "no sign of the outage")
