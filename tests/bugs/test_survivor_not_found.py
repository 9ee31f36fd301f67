import pytest

from tests.bugs.support import StillBrokenError, must_hold
from tests.scenarios.support import Cluster, new_rows, replicas


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="nothing that the reader knows of is running")
def test_a_new_reader_finds_a_last_replica_that_is_no_seed_with_no_leader(unstarted: Cluster) -> None:
    cluster, seeds = unstarted, replicas(0)
    cluster.up("--shards", 1, "--routers", 0)
    cluster.publish({"t": new_rows(range(10))})
    file = cluster.path / "client.toml"
    text = file.read_text()
    cluster.manage("add", "--spares", 1).json()
    cluster.ask("drain", seeds[0]).json()
    cluster.await_health()
    cluster.kill(*seeds, *cluster.control_plane())
    file.write_text(text)

    reply = cluster.lookup({"t": [7]})
    assert reply.code in ("ok", "unavailable"), reply
    must_hold(reply.code == "ok", reply)
