"""journal/bugs/restore-strands-newest-model.md"""

import pytest

import sheaf
from tests.bugs.support import StillBrokenError, must_hold
from tests.checker.service import eventually
from tests.scenarios.restoring import restore, take_snapshots
from tests.scenarios.support import Cluster, new_rows, replicas


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="the new model may suit other dense weights")
def test_a_reader_resumes_once_its_lost_model_is_published_again(unstarted: Cluster) -> None:
    cluster, tables = unstarted, {"t": new_rows([1])}
    cluster.up("--shards", 1, "--routers", 1, "--router-threads", 1, "--insecure")
    cluster.publish(tables)
    take_snapshots(cluster, replicas(0))
    cluster.model = "later"
    cluster.publish(tables)
    with sheaf.Client(cluster.path, model="later") as client:
        seen = ""

        def has_settled() -> bool:
            nonlocal seen
            try:
                seen = str(client.lookup({"t": [1]}, deadline_ms=2000).version)
            except sheaf.SheafError as error:
                seen = str(error)
            return seen == str(again) or "connect again" in seen

        client.lookup({"t": [1]}, deadline_ms=10_000)
        restore(cluster, replicas(0))
        again = cluster.publish(tables)
        assert eventually(has_settled), seen
    must_hold(seen == str(again), seen)
