"""`sheaf plan` sizes a cluster, and a cluster of that size works."""

from pathlib import Path
from typing import Any

import pytest

from tests.checker.service import Reply, eventually, finish, spawn
from tests.scenarios.support import Cluster, assert_refused, new_rows

ROWS = 8000
ROW_BYTES = 1024
SHAPE = f"t={ROW_BYTES // 4},float32,{ROWS}"


def plan(*words: object) -> Reply:
    return finish(spawn("plan", "--json", *words))


def start_as_planned(cluster: Cluster, *flags: str) -> Cluster:
    """Two shards, no spare, and the memory that the plan asks for."""
    cluster.up("--shards", 2, "--routers", 1)
    memory = plan("--shape", SHAPE, "--shards", 2, *flags).json()["node_memory_bytes"]
    cluster.configure({"shard": f"memory_limit_bytes = {memory}", "controller": "retire_after_s = 1"})
    return cluster


@pytest.fixture
def sized(unstarted: Cluster) -> Cluster:
    return start_as_planned(unstarted, "--no-deltas")


def rebuild(cluster: Cluster, *flags: str) -> None:
    table = new_rows(range(ROWS), ROW_BYTES)
    version = cluster.publish({"t": table}, *flags)
    cluster.assert_serves(version, {"t": {row: table[row] for row in range(100)}})
    assert eventually(lambda: len(cluster.status()["retained"]) <= 2)


def test_billions_of_rows_are_sized_without_files(tmp_path: Path) -> None:
    file = tmp_path / "ads.toml"
    file.write_text(
        'shape = ["user=64,float32,2400000000"]\ntraffic = ["user=4000"]\nlanes = 1\nshards = 180\n'
    )
    size: dict[str, Any] = plan("--from", file, "--requests-per-s", 250_000).json()

    share = 2_400_000_000 / 180 * 256
    assert size["nodes"] == 540
    assert share < size["node_share_bytes"] < 1.1 * share
    assert 2.36 * share < size["node_memory_bytes"] < 2.45 * share < size["node_disk_bytes"]
    whole = plan("--from", file, "--no-deltas").json()
    assert 3 * whole["node_share_bytes"] < whole["node_memory_bytes"] < whole["node_disk_bytes"]
    assert size["bytes_per_request"] == 4000 * (8 + 256 + 1)
    assert size["node_bytes_per_s"] == pytest.approx(250_000 * size["bytes_per_request"] / 540)

    found = plan(
        "--shape", "user=64,float32,2400000000", "--lanes", 1, "--memory-limit-bytes", 32 * 10**9
    ).json()
    assert 0.97 * 32e9 < found["node_memory_bytes"] <= 32e9
    assert_refused(plan("--shape", "user=64,float32,2400000000", "--memory-limit-bytes", 1000), "too_large")
    assert_refused(plan("--shape", "user=64,float32", "--shards", 2), "invalid_argument", "no rows")
    assert_refused(plan("--shape", SHAPE, "--shape", SHAPE, "--shards", 2), "invalid_argument", "twice")


def test_the_fewest_machines_that_have_the_cores_each_get_one_node() -> None:
    machine = ("--shape", "t=32,float16,20000000", "--lanes", 1, "--memory-limit-bytes", 64 * 10**9)
    load = ("--traffic", "t=4000", "--requests-per-s", 200_000)
    assert plan(*machine, *load).json()["shards"] == 1

    found = plan(*machine, *load, "--cores", 16).json()
    one_fewer = plan(*machine, *load, "--shards", found["shards"] - 1).json()
    assert found["node_cores"] <= 16 < one_fewer["node_cores"]
    assert (
        "one node on each machine, with threads = 16"
        in finish(spawn("plan", *machine, *load, "--cores", 16)).out
    )
    assert_refused(plan(*machine, "--cores", 16), "invalid_argument", "--requests-per-s")
    assert_refused(plan(*machine, *load, "--cores", 0), "invalid_argument", "between 1 and")
    assert_refused(plan(*machine, *load, "--cores", 1), "too_large", "1 cores")


@pytest.mark.parametrize("dead", ["shard-0-0", "shard-1-0"])
def test_the_planned_memory_takes_rebuilds_with_a_replica_dead_and_no_spare(
    sized: Cluster, dead: str
) -> None:
    rebuild(sized)
    sized.kill(dead)
    assert eventually(lambda: any(node["state"] == "down" for node in sized.status()["nodes"]))
    for _ in range(4):
        rebuild(sized)


def send_deltas(cluster: Cluster, count: int) -> None:
    for number in range(count):
        cluster.publish({"t": new_rows(range(number % 20, ROWS, 20), ROW_BYTES)}, "--delta")


def test_the_planned_memory_takes_rebuilds_with_deltas_between(unstarted: Cluster) -> None:
    cluster = start_as_planned(unstarted)
    for deltas in (23, 1):
        rebuild(cluster)
        send_deltas(cluster, deltas)
    rebuild(cluster)


def test_it_does_so_though_a_burst_of_deltas_has_left_free_slots(unstarted: Cluster) -> None:
    cluster = start_as_planned(unstarted)
    rebuild(cluster)
    cluster.ask("keep-versions", "--set", 4).json()
    send_deltas(cluster, 3)
    cluster.ask("keep-versions", "--set", 2).json()
    rebuild(cluster)
    send_deltas(cluster, 1)


def test_a_rebuild_retires_the_way_back_early_only_if_that_helps_and_it_may(unstarted: Cluster) -> None:
    cluster = start_as_planned(unstarted)
    rebuild(cluster)
    rebuild(cluster)
    third, too_large = (cluster.folder({"t": new_rows(range(rows), ROW_BYTES)}) for rows in (ROWS, 2 * ROWS))
    assert_refused(cluster.ask("publish", third), "no_space", "--retire-early")
    assert_refused(cluster.ask("publish", "--retire-early", too_large), "no_space")
    assert cluster.ask("publish", "--retire-early", "--dry-run", third).code == "ok"
    assert cluster.status()["retained"] == [1, 2]
    for _ in range(2):
        rebuild(cluster, "--retire-early")
    assert cluster.status()["retained"] == [3, 4]


def test_so_does_a_draft_that_declares_no_rows(unstarted: Cluster) -> None:
    cluster = start_as_planned(unstarted)
    rebuild(cluster)
    rebuild(cluster)
    table = new_rows(range(ROWS), ROW_BYTES)
    cluster.ask("draft begin", "--key", "k", "--parts", 1, "--retire-early", SHAPE.rpartition(",")[0]).json()
    cluster.ask("draft write", "--key", "k", "--part", 0, cluster.folder({"t": table})).json()
    assert cluster.ask("draft commit", "--key", "k").json()["version"] == 3
    assert cluster.status()["retained"] == [2, 3]


def test_versions_that_are_kept_by_age_give_way_to_publishes(unstarted: Cluster) -> None:
    cluster = start_as_planned(unstarted)
    cluster.ask("keep-versions", "--every", "1h", "--for", "6h").json()
    cluster.publish({"t": new_rows(range(ROWS), ROW_BYTES)})
    cluster.publish({"t": new_rows(range(ROWS), ROW_BYTES)})
    send_deltas(cluster, 1)
    assert 1 in cluster.status()["retained"]
    cluster.publish({"t": new_rows(range(ROWS), ROW_BYTES)})
    assert 1 not in cluster.status()["retained"]
    assert "version 1, early" in cluster.ask("history").out


def test_a_part_that_is_written_again_counts_once(sized: Cluster) -> None:
    rebuild(sized)
    rebuild(sized)
    sized.ask("draft begin", "--key", "k", "--parts", 2, SHAPE).json()
    parts = [new_rows(range(part, ROWS, 2), ROW_BYTES) for part in (0, 1)]
    folders = [sized.folder({"t": rows}) for rows in parts]
    for part in (0, 0, 1, 0, 1):
        sized.ask("draft write", "--key", "k", "--part", part, folders[part]).json()

    version = sized.ask("draft commit", "--key", "k").json()["version"]
    sized.assert_serves(version, {"t": {row: parts[row % 2][row] for row in range(100)}})


def test_a_dry_run_refuses_what_cannot_fit(sized: Cluster) -> None:
    rebuild(sized)
    fits, too_large = (sized.folder({"t": new_rows(range(rows), ROW_BYTES)}) for rows in (ROWS, 4 * ROWS))

    assert sized.ask("publish", "--dry-run", fits).code == "ok"
    assert_refused(sized.ask("publish", "--dry-run", too_large), "no_space", "memory_limit_bytes", "shard-0-")
    assert sized.ask("publish", too_large).code == "no_space"
    planned = sized.ask("plan", too_large)
    assert planned.json()["shards"] == 2
    assert "would be refused" in planned.err
