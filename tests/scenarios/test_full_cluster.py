"""Added shards relieve nodes that have no room for their new share beside the old."""

import pytest

from tests.checker.service import eventually
from tests.scenarios.support import Cluster, Table, assert_refused, new_rows, replicas

LIMIT = 5_000_000


def fill(cluster: Cluster, shards: int, spares: int) -> Table:
    cluster.up("--shards", shards, "--routers", 1, "--router-threads", 1, "--spares", spares)
    cluster.configure({"shard": f"memory_limit_bytes = {LIMIT}", "controller": "retire_after_s = 1"})
    table = new_rows(range(shards * 1000), 4096)
    assert cluster.publish({"t": table}) == 1
    cluster.await_health()
    return table


def is_relieved(cluster: Cluster) -> bool:
    status = cluster.status()
    return status["under_replicated"] == 0 and all(
        node["memory_bytes"] < LIMIT / 2 for node in status["nodes"]
    )


@pytest.mark.parametrize("shards", [1, 2])
def test_nodes_that_are_nearly_full_can_be_relieved_by_more_shards(unstarted: Cluster, shards: int) -> None:
    table = fill(unstarted, shards, spares=3 * shards)
    assert unstarted.ask("rebalance", "--shards", 2 * shards).json() == {"version": 2}
    unstarted.assert_serves(2, {"t": table})
    assert eventually(lambda: is_relieved(unstarted)), unstarted.status()
    unstarted.assert_serves(2, {"t": table})
    assert unstarted.publish({"t": new_rows(table, 4096)}) == 3


def test_hosts_take_deltas_and_outlast_faults_until_the_old_rows_retire(unstarted: Cluster) -> None:
    cluster = unstarted
    table = fill(cluster, shards=1, spares=3)

    def patch() -> int:
        table.update(delta := new_rows(range(10), 4096))
        return cluster.publish({"t": delta}, "--delta")

    assert patch() == 2
    # Version 1 is kept, and has nearly all of the old rows.
    assert cluster.ask("rebalance", "--shards", 2).json() == {"version": 3}
    hosts = sorted(set(cluster.names("shard")) - set(replicas(0)))
    assert cluster.ask("safe-to-stop", *hosts[:2]).code != "ok"
    cluster.kill(*cluster.names("shard", "controller"))
    cluster.up()
    cluster.assert_serves(3, {"t": table})
    version = patch()
    cluster.kill(hosts[0])
    cluster.assert_serves(version, {"t": table})
    cluster.up()
    assert eventually(lambda: is_relieved(cluster)), cluster.status()
    cluster.assert_serves(version, {"t": table})


def test_too_few_new_nodes_are_refused_with_advice(unstarted: Cluster) -> None:
    table = fill(unstarted, shards=2, spares=3)
    assert_refused(unstarted.ask("rebalance", "--shards", 3), "no_space", "more shards or spares")
    unstarted.assert_serves(1, {"t": table})
