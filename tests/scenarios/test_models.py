"""Models, held versions and pins, through the commands."""

import functools
from pathlib import Path

import numpy as np

import sheaf
from tests.checker.service import eventually
from tests.scenarios.support import DEADLINE, EVERY_WAY, Cluster, assert_refused, new_rows

CTR = ("--model", "ctr")


def test_a_held_version_is_read_only_by_number_until_it_is_promoted(cluster: Cluster) -> None:
    old, new = {"user": new_rows(range(200))}, {"user": new_rows(range(200))}
    assert cluster.publish(old) == 1
    assert cluster.publish(new, "--hold", "--meta", "dense=s3://b/a=1") == 2
    cluster.assert_serves(1, old)
    cluster.assert_serves(2, new, "--version", 2)
    for way in EVERY_WAY:
        assert_refused(
            cluster.lookup({"user": [1]}, *way, *DEADLINE, "--min-version", 2), "version_unavailable", "held"
        )

    assert cluster.ask("promote", "--to", 2).json() == {"version": 3}
    cluster.assert_serves(3, new)
    assert cluster.ask("models").json() == [
        {"name": "default", "version": 3, "meta": {"dense": "s3://b/a=1"}}
    ]

    assert cluster.publish(old, "--hold") == 4
    cluster.ask("pin", "--version", 4).json()
    assert_refused(cluster.ask("discard", "--version", 4), "conflict", "pinned")
    cluster.ask("unpin", "--version", 4).json()
    cluster.ask("discard", "--version", 4).json()
    assert_refused(cluster.lookup({"user": [1]}, *DEADLINE, "--version", 4), "version_unavailable", "retired")
    cluster.assert_serves(3, new)
    assert cluster.publish(old) == 5


def test_models_are_apart_and_survive_a_restart_without_controllers(cluster: Cluster, tmp_path: Path) -> None:
    first, second, own = ({"user": new_rows(range(200))} for _ in range(3))
    assert cluster.publish(first, *CTR, "--hold") == 1
    assert cluster.ask("models").json() == [{"name": "ctr", "version": 0, "meta": {}}]
    assert_refused(cluster.lookup({"user": [1]}, *DEADLINE, *CTR), "version_unavailable", "held")
    assert_refused(cluster.lookup({"user": [1]}, *DEADLINE, "--model", "typo"), "not_found", "typo")
    cluster.assert_serves(1, first, *CTR, "--version", 1)
    assert cluster.ask("promote", *CTR, "--to", 1).json() == {"version": 2}
    assert cluster.publish(own) == 3
    assert cluster.publish(second, *CTR, "--diff") == 4
    cluster.assert_serves(4, second, *CTR)
    cluster.assert_serves(3, own)
    for way in EVERY_WAY:
        for flag in ("--version", "--min-version"):
            assert_refused(
                cluster.lookup({"user": [1]}, *way, *DEADLINE, *CTR, flag, 3),
                "invalid_argument",
                "another model",
            )

    assert cluster.ask("rollback", *CTR, "--to", 2).json() == {"version": 5}
    assert cluster.ask("rebalance", *CTR, "--shards", 1).json() == {"version": 6}
    assert [each["version"] for each in cluster.ask("versions").json()] == [3]
    assert cluster.ask("export", *CTR, tmp_path / "out").json()["version"] == 6
    assert cluster.ask("verify", *CTR, tmp_path / "out").json()["matches"]
    assert eventually(lambda: cluster.metric("router-0", 'sheaf_router_model_ids_total{model="ctr"}') > 0)

    cluster.kill(*cluster.processes())
    cluster.start(*cluster.names("shard", "router"))
    cluster.assert_serves(6, first, *CTR)
    cluster.assert_serves(3, own)


def test_a_routers_cache_goes_to_the_model_that_is_read(unstarted: Cluster) -> None:
    cluster, budget = unstarted, 200_000
    cluster.up("--shards", 1, "--routers", 1, "--router-threads", 1)
    cluster.configure({"router": f"cache_bytes = {budget}"})
    draw = np.random.default_rng(0)
    for model in ("default", "ctr"):
        sheaf.publish(cluster.path, {"t": np.ones((3000, 64), np.float32)}, model=model)

    def holds_nearly_all_of_the_budget(client: sheaf.Client, fetched_before: float) -> bool:
        for _ in range(20):
            client.lookup({"t": draw.zipf(1.2, 2000) % 3000}, deadline_ms=20_000)
        fetched = cluster.metric("router-0", "sheaf_cache_fetched_bytes_total") - fetched_before
        memory = cluster.metric(
            "router-0", "sheaf_cache_memory_bytes"
        )  # twice the budget, were it not shared
        return fetched > budget / 2 and budget / 2 < memory < 1.25 * budget

    for model in ("default", "ctr"):
        before = cluster.metric("router-0", "sheaf_cache_fetched_bytes_total")
        with sheaf.Client(cluster.path, model=model, path="routers", cache_bytes=0) as client:
            assert eventually(functools.partial(holds_nearly_all_of_the_budget, client, before)), model


def test_a_model_that_is_being_read_is_dropped_only_by_force(cluster: Cluster) -> None:
    rows = {"user": new_rows(range(50))}
    assert_refused(cluster.ask("publish", "--model", "a/b", cluster.folder(rows)), "invalid_argument", "a/b")
    assert cluster.publish(rows, "--model", "unread") == 1
    assert cluster.publish(rows, *CTR, "--key", "k") == 2
    cluster.assert_serves(2, rows, *CTR)
    cluster.ask("drop-model", "unread").json()
    assert_refused(cluster.ask("drop-model", "ctr"), "conflict", "--force")
    cluster.ask("drop-model", "--force", "ctr").json()
    assert cluster.ask("models").json() == []
    assert_refused(cluster.lookup({"user": [1]}, *DEADLINE, *CTR), "not_found", "ctr")

    again = {"user": new_rows(range(50))}
    assert_refused(cluster.ask("publish", *CTR, "--key", "k", cluster.folder(rows)), "conflict", "dropped")
    assert cluster.publish(again, *CTR, "--key", "new") == 3
    cluster.assert_serves(3, again, *CTR)
    cluster.await_health()
