"""After every node has restarted, version numbers have 13 digits."""

import json
import re
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import sheaf
from tests.interfaces.grpc_caller import Caller, load_messages
from tests.interfaces.support import DEADLINE_MS, SHEAF, Cluster, run, running_cluster, wait_until

ROWS = np.array([[1, 2, 3]], np.uint8)


@pytest.fixture
def restarted(tmp_path: Path) -> Iterator[Cluster]:
    with running_cluster(tmp_path / "cluster", "--shards", 1, "--routers", 1) as cluster:
        assert sheaf.publish(cluster, {"t": ROWS}) == 1
        run(SHEAF, "cluster", "down", "--dir", cluster.folder)
        run(SHEAF, "cluster", "up", "--dir", cluster.folder)
        yield cluster


@pytest.fixture
def caller(restarted: Cluster, tmp_path: Path) -> Iterator[Caller]:
    made = Caller(restarted, load_messages(tmp_path), restarted.certificate("reader"))
    with made.channel:
        yield made


def ask(cluster: Cluster, command: str, *arguments: object) -> Any:
    return json.loads(run(SHEAF, command, "--cluster", cluster.folder, "--json", *arguments))


def pages(cluster: Cluster, role: str, path: str) -> str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    text = ""
    for process in cluster.processes(role):
        with opener.open(f"http://{process['http_address']}{path}") as page:
            text += page.read().decode()
    return text


def gauges(cluster: Cluster, role: str) -> list[float]:
    return [
        float(value)
        for value in re.findall(rf"(?m)^sheaf_{role}_version (.*)", pages(cluster, role, "/metrics"))
    ]


def test_every_interface_keeps_a_long_number_exact(
    restarted: Cluster, caller: Caller, tmp_path: Path
) -> None:
    first = sheaf.publish(restarted, {"t": ([0], ROWS + 1)}, delta=True)
    assert len(str(first)) == 13
    assert sheaf.publish(restarted, {"t": ([0], ROWS + 2)}, delta=True, base=first) == first + 1

    with sheaf.Client(restarted) as client:
        assert client.lookup({"t": [0]}, min_version=first + 1, deadline_ms=DEADLINE_MS).version == first + 1
        snapshot = client.snapshot(first)
        assert snapshot.lookup({"t": [0]}, deadline_ms=DEADLINE_MS)["t"].tobytes() == b"\2\3\4"
    answer = caller.lookup(("t", [0]), exact_version=first)
    assert (answer.version, answer.tables[0].rows) == (first, b"\2\3\4")
    assert ask(restarted, "lookup", "--version", first, "t=0")["version"] == first
    assert ask(restarted, "export", "--version", first, tmp_path / "out")["version"] == first
    last = ask(restarted, "rollback", "--to", first)["version"]
    assert last == first + 2 == restarted.status()["version"]
    for command in ("status", "versions", "history", "models"):
        assert str(last) in run(SHEAF, command, "--cluster", restarted.folder)
    wait_until(lambda: all(last in gauges(restarted, role) for role in ("controller", "router", "shard")))
    assert f">{last}<" in pages(restarted, "controller", "/")


def test_a_grpc_caller_that_names_a_skipped_number_makes_deltas_need_a_base(
    restarted: Cluster, caller: Caller
) -> None:
    """The cluster cannot tell this from a restore that lost version 5."""

    def needs_base() -> bool:
        caller.failure(("t", [0]), min_version=2**60, timeout=1)  # It must hide nothing.
        caller.failure(("t", [0]), exact_version=5)
        try:
            run(SHEAF, "publish", "--cluster", restarted.folder, "--delta", "--dry-run", delta)
        except AssertionError as error:
            return "rows that were lost" in str(error)
        return False

    (delta := restarted.folder.parent / "delta").joinpath("t").mkdir(parents=True)
    np.save(delta / "t" / "ids.npy", np.array([0]))
    np.save(delta / "t" / "vectors.npy", ROWS)
    other = sheaf.publish(restarted, {"other": ROWS})
    wait_until(needs_base)
    assert ask(restarted, "publish", "--delta", "--base", other, delta)["version"] == other + 1
