"""A new model starts with what the cluster has learned of its predecessor."""

import numpy as np

import sheaf
from tests.checker.service import eventually
from tests.scenarios.support import Cluster

ROWS = {"busy": 20_000, "huge": 200_000}


def test_a_draft_from_python_that_declares_no_sizes_takes_the_plan(unstarted: Cluster) -> None:
    unstarted.up("--shards", 4, "--replicas", 1, "--routers", 0)
    tables = {name: np.ones((rows, 4), "float32") for name, rows in ROWS.items()}
    sheaf.publish(unstarted.path, tables, model="ctr-1")
    unstarted.ask("rebalance", "--model", "ctr-1", "--lanes", 2).json()
    draft = sheaf.Draft(unstarted.path, {name: sheaf.Replace(4, "float32") for name in tables}, model="ctr-2")
    with draft.part() as part:
        for name, rows in tables.items():
            part.write(name, np.arange(len(rows)), rows)
    draft.commit()
    made = unstarted.ask("versions", "--model", "ctr-2").json()[-1]
    assert made["lanes"] == 2
    assert [table["placement"] for table in made["tables"].values()] == ["laned", "wide"]


def test_ids_that_were_hot_yesterday_are_cached_before_anyone_asks_for_them(cluster: Cluster) -> None:
    hot = {"busy": np.arange(10)}
    old, new = (np.full((ROWS["busy"], 16), day, "float32") for day in (1, 2))
    sheaf.publish(cluster.path, {"busy": old}, model="ctr-1")
    with sheaf.Client(cluster.path, model="ctr-1", path="routers", cache_bytes=0) as client:
        assert eventually(lambda: client.lookup(hot, deadline_ms=30_000) and client.metrics().cached_ids)
    with sheaf.Client(cluster.path, model="ctr-1", path="direct") as client:
        assert eventually(lambda: client.lookup(hot, deadline_ms=30_000) and client.metrics().cached_ids)

    def fetched() -> float:
        return cluster.metric("router-0", "sheaf_cache_fetched_bytes_total")

    before = fetched()
    sheaf.publish(cluster.path, {"busy": new}, model="ctr-2")
    assert eventually(lambda: fetched() >= before + new[:10].nbytes)
    with sheaf.Client(cluster.path, model="ctr-2", path="direct") as client:
        client.lookup({"busy": [500]}, deadline_ms=30_000)
        assert eventually(lambda: client.metrics().cache_fetched_bytes >= new[:10].nbytes)
        assert (client.lookup(hot, deadline_ms=30_000)["busy"] == 2).all()
