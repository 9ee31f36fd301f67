"""Describing the newest version while servers are cut off or paused."""

import signal
import sys
from pathlib import Path

import numpy as np
import pytest

import sheaf
from tests.interfaces.cuts import cut, output_in_own_network
from tests.interfaces.support import running_cluster


def describe(client: sheaf.Client) -> str:
    try:
        return str(client.describe().version)
    except sheaf.SheafError as error:
        return type(error).__name__


def describe_after_two_publishes(folder: Path, model: str) -> list[str]:
    """The only router is cut off with one replica, while idle clients reach every server."""
    tables = {"t": np.zeros((10, 4), np.uint8)}
    with running_cluster(folder / "cluster", "--shards", 2, "--routers", 1) as cluster:
        sheaf.publish(cluster, tables)
        nodes = [node for node in cluster.processes("shard") if node["replica"] == 0]
        zone = {server["pid"] for server in (*nodes, *cluster.processes("router"))}
        rest = {server["pid"] for role in ("shard", "controller") for server in cluster.processes(role)}
        with cut(zone, rest - zone):
            sheaf.publish(cluster, tables)
            clients = [sheaf.Client(cluster, model=model) for _ in range(6)]
            sheaf.publish(cluster, tables, model=model)
            return [describe(client) for client in clients]


def described(folder: Path, model: str) -> list[str]:
    return output_in_own_network("tests.scenarios.test_describing", folder, model).decode().split()


def test_no_client_describes_a_version_that_only_it_and_not_the_router_had_seen(tmp_path: Path) -> None:
    versions = described(tmp_path, "default")
    assert "2" not in versions
    assert "3" in versions


def test_a_new_model_is_sought_beyond_the_router(tmp_path: Path) -> None:
    assert described(tmp_path, "new").count("3") >= 3


@pytest.mark.parametrize("snapshot", [False, True])
def test_a_signal_ends_the_wait(tmp_path: Path, snapshot: bool) -> None:
    """The second signal is sent only once the first has been handled, which must be during the call."""

    def on_first(*_: object) -> None:
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        signal.setitimer(signal.ITIMER_REAL, 0.02)

    with running_cluster(tmp_path / "cluster", "--shards", 1, "--routers", 0) as cluster:
        version = sheaf.publish(cluster, {"t": np.zeros((10, 4), np.uint8)})
        with sheaf.Client(cluster) as client, cluster.shard_paused(0):
            reader = client.snapshot(version) if snapshot else client

            def wait() -> None:
                signal.setitimer(signal.ITIMER_REAL, 0.02)
                reader.describe()

            previous = signal.signal(signal.SIGALRM, on_first)
            try:
                with pytest.raises(KeyboardInterrupt):
                    wait()
            finally:
                signal.alarm(0)
                signal.signal(signal.SIGALRM, previous)


if __name__ == "__main__":
    print(*describe_after_two_publishes(Path(sys.argv[1]), sys.argv[2]))
