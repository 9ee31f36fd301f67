"""What `recover` prints once it has gone on."""

from tests.checker.service import eventually
from tests.scenarios.support import Cluster, new_rows, replicas


def test_a_successful_recover_awaits_no_live_witness(unstarted: Cluster) -> None:
    cluster, lost = unstarted, replicas(0, (1, 2))
    cluster.up("--shards", 1, "--routers", 0)
    cluster.publish({"t": new_rows(range(10))})
    cluster.kill(*lost)
    assert eventually(lambda: cluster.status()["awaited"] == lost)
    report = cluster.ask("recover", "--next-version", 5 * 10**12, "--accept-loss", *lost).json()
    assert (report["awaited"], report["next_version"]) == ([], 5 * 10**12)
