"""Repairs that take longer than a version lives, and replicas that are merely slow."""

import itertools
import os
import re
import signal
import time

import pytest

from tests.checker.service import eventually, finish
from tests.scenarios.support import Cluster, new_rows, replicas

ROWS = 8000
ROW_BYTES = 1024
RECORD_BYTES = 8 + ROW_BYTES
DELTA_ROWS = 40


def test_a_repair_ends_while_deltas_retire_its_version(unstarted: Cluster) -> None:
    cluster = unstarted
    cluster.up("--shards", 1, "--routers", 1)
    cluster.configure({"controller": "retire_after_s = 1", "shard": "repair_bytes_per_s = 800000"})
    table = new_rows(range(ROWS), ROW_BYTES)
    version = cluster.publish({"t": table})
    cluster.kill("shard-0-0")
    cluster.wipe("shard-0-0")
    cluster.start("shard-0-0")

    def metric(name: str) -> float:
        return cluster.metric("shard-0-0", f"sheaf_shard_{name}")

    sent = ROWS
    while metric("rows_stored") < ROWS:
        delta = new_rows([*range(version, ROWS, ROWS // DELTA_ROWS), ROWS + version], ROW_BYTES)
        version = cluster.publish({"t": delta}, "--delta")
        table |= delta
        sent += len(delta)
        assert metric("repair_bytes_total") <= (1.3 * ROWS + sent - ROWS) * RECORD_BYTES
        assert version < 200
        time.sleep(0.5)

    cluster.await_health()
    cluster.kill(*replicas(0, (1, 2)))
    cluster.assert_serves(version, {"t": table})


@pytest.mark.parametrize("repairer", ["replica", "stand-in"])
def test_deltas_wait_for_one_repair_and_start_no_other(unstarted: Cluster, repairer: str) -> None:
    cluster = unstarted
    cluster.up("--shards", 2, "--routers", 1)
    cluster.configure({"shard": "repair_bytes_per_s = 400_000"})  # It needs about ten seconds.
    table = new_rows(range(ROWS), ROW_BYTES)
    cluster.publish({"t": table})
    cluster.kill("shard-0-0")
    if repairer == "replica":
        cluster.wipe("shard-0-0")
        cluster.start("shard-0-0")
        assert eventually(lambda: all(node["state"] != "down" for node in cluster.status()["nodes"]))
    else:
        assert eventually(lambda: any(node["state"] == "down" for node in cluster.status()["nodes"]))

    for _ in range(3):
        delta = new_rows(range(DELTA_ROWS), ROW_BYTES)
        version = cluster.publish({"t": delta}, "--delta")
        table |= delta
        assert cluster.ask("versions").json()[-1]["fewest_copies"] == 3

    # Waiting in vain would have ended in a search for further nodes.
    logs = "".join(log.read_text() for log in (cluster.path / "logs").glob("controller*.log"))
    assert not re.findall(r"parking a copy of shard 0 .*", logs)
    fetching = [name for name in cluster.names("shard") if name != "shard-0-0" or repairer == "replica"]
    assert sum(cluster.metric(name, "sheaf_shard_repair_bytes_total") > 0 for name in fetching) == 1
    cluster.assert_serves(version, {"t": {row: table[row] for row in range(100)}})


def test_a_delta_waits_for_the_repair_that_makes_its_second_copy(unstarted: Cluster) -> None:
    cluster = unstarted
    cluster.up("--shards", 3, "--routers", 1)
    cluster.configure({"shard": "repair_bytes_per_s = 180_000"})  # It needs about fifteen seconds.
    table = new_rows(range(ROWS), ROW_BYTES)
    cluster.publish({"t": table}, "--lanes", 1)
    cluster.await_health()
    cluster.kill(*replicas(0, (0, 1)))
    cluster.wipe("shard-0-0")
    cluster.start("shard-0-0")

    delta = new_rows(range(DELTA_ROWS), ROW_BYTES)
    version = cluster.publish({"t": delta}, "--delta")
    cluster.kill("shard-0-2")
    cluster.assert_serves(version, {"t": {row: (table | delta)[row] for row in range(100)}})


def test_a_replica_that_missed_a_rollback_and_kept_its_target_saves_it(unstarted: Cluster) -> None:
    cluster, (away, *others) = unstarted, replicas(0)
    cluster.up("--shards", 1, "--routers", 1, "--spares", 0)
    cluster.configure({"controller": "retire_after_s = 1"})
    tables = {"t": new_rows(range(100))}
    target = cluster.publish(tables)
    cluster.publish({"t": new_rows(range(100))})
    assert eventually(lambda: [each["fewest_copies"] for each in cluster.ask("versions").json()] == [3, 3])
    cluster.kill(away)
    version = cluster.ask("rollback", "--to", target).json()["version"]
    assert eventually(lambda: target not in cluster.status()["retained"])
    cluster.kill(*others)
    for name in others:
        cluster.wipe(name)
    cluster.start(away, *others)
    assert eventually(lambda: cluster.lookup({"t": [1]}, "--version", version).code == "ok")
    cluster.assert_serves(version, tables)


def test_an_upload_leaves_a_throttled_replica_behind(unstarted: Cluster) -> None:
    cluster = unstarted
    cluster.up("--shards", 1, "--routers", 1)
    table = new_rows(range(30_000), 8192)
    slow = cluster.processes()["shard-0-0"]["pid"]

    publish = cluster.begin("publish", cluster.folder({"t": table}))
    # Never silent for long enough to be taken for dead, and never far behind.
    for number, pause_s in itertools.cycle([(signal.SIGSTOP, 0.3), (signal.SIGCONT, 0.015)]):
        os.kill(slow, number)
        if number == signal.SIGCONT and publish.poll() is not None:
            break
        time.sleep(pause_s)

    reply = finish(publish)
    assert "going on without node shard-0-0" in reply.err
    cluster.await_health()
    cluster.kill(*replicas(0, (1, 2)))
    cluster.assert_serves(reply.json()["version"], {"t": {row: table[row] for row in range(20)}})
