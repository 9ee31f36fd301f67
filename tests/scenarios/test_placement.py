"""A plan that keeps its wide tables on shards of their own, through all that may follow it."""

from tests.checker.service import eventually
from tests.scenarios.support import DEADLINE, Cluster, new_rows, replicas

SPLIT = {"shards": 6, "lanes": 3, "wide_shards": 3, "batch_shards": 4}


def assert_plan(cluster: Cluster, plan: dict[str, int]) -> None:
    current = cluster.ask("versions").json()[-1]
    assert {key: current[key] for key in plan} == plan


def shards_of(cluster: Cluster, table: str) -> set[int]:
    return {replica["shard"] for replica in cluster.ask("explain", f"{table}=1").json()["replicas"]}


def test_a_split_plan_serves_every_row_through_every_change(unstarted: Cluster) -> None:
    cluster = unstarted
    cluster.up("--shards", 6, "--routers", 1, "--router-threads", 1)
    tables = {"hot": new_rows(range(2000)), "huge": new_rows(range(20_000))}
    cluster.publish(tables)

    def planner_has_seen_traffic() -> bool:
        cluster.lookup({"hot": range(2500), "huge": range(40)}, *DEADLINE)
        return bool(cluster.ask("plan").json()["wide_shards"])

    assert eventually(planner_has_seen_traffic)
    assert cluster.ask("plan").json()["calls_per_batch"] == SPLIT["batch_shards"]
    cluster.assert_serves(cluster.ask("rebalance").json()["version"], tables)
    assert_plan(cluster, SPLIT)
    assert shards_of(cluster, "hot") == {0, 1, 2}
    assert shards_of(cluster, "huge") <= {3, 4, 5}

    delta = {name: new_rows(range(1900, 2100)) for name in tables}
    deleted = {name: list(range(100)) for name in tables}
    patched = cluster.ask("publish", "--delta", cluster.folder(delta, deleted)).json()["version"]
    tables = {
        name: {i: row for i, row in (tables[name] | delta[name]).items() if i >= 100} for name in tables
    }
    cluster.assert_serves(patched, tables, gone=range(100))

    later = {"hot": new_rows(range(2000)), "added": new_rows(range(3000))}
    cluster.assert_serves(cluster.publish(later), tables | later)
    assert_plan(cluster, SPLIT)
    assert shards_of(cluster, "added") <= {3, 4, 5}

    cluster.assert_serves(
        cluster.ask("rebalance", "--lanes", 1, "--shards", 5).json()["version"], tables | later
    )
    assert_plan(cluster, {"shards": 5, "lanes": 1, "wide_shards": 0, "batch_shards": 5})

    back = cluster.ask("rollback", "--to", patched).json()["version"]
    assert_plan(cluster, SPLIT)
    cluster.await_health()
    cluster.kill(*(name for shard in range(6) for name in replicas(shard, (0, 1))))
    cluster.assert_serves(back, tables, gone=range(100))
