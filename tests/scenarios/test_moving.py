"""Every controller, or every router, moves to a new address while the processes that use them keep running."""

import re
import socket
import subprocess
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack

import pytest

import sheaf
from sheaf.client import LookupPath
from tests.checker.service import PROGRAMS, eventually
from tests.scenarios.support import Cluster, new_rows

Move = Callable[[str], str]


def is_ready(http_address: str) -> bool:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        opener.open(f"http://{http_address}/ready").close()
    except (urllib.error.URLError, ConnectionError):
        return False
    return True


@pytest.fixture
def move(unstarted: Cluster) -> Iterator[Move]:
    """Kills a process, starts it at a new address, updates the files, and returns that address."""
    cluster = unstarted
    with ExitStack() as stack:

        def move_one(name: str) -> str:
            old = cluster.processes()[name]
            with socket.create_server(("127.0.0.1", 0)) as listener:
                address = f"127.0.0.1:{listener.getsockname()[1]}"
            cluster.kill(name)
            for file in cluster.path / "client.toml", *(cluster.path / "config").glob("*.toml"):
                file.write_text(file.read_text().replace(f'"{old["address"]}"', f'"{address}"'))
            log = stack.enter_context((cluster.path / "logs" / f"{name}.log").open("a"))
            command = [PROGRAMS / "sheaf", old["role"], "--config", cluster.config(name)]
            process = stack.enter_context(subprocess.Popen(command, stderr=log))
            stack.callback(process.kill)
            assert eventually(lambda: is_ready(old["http_address"])), cluster.log_tail(name)
            return address

        yield move_one


@pytest.mark.parametrize("pace", ["with publishes between", "at once"])
def test_running_nodes_and_routers_follow_controllers_that_all_move(unstarted: Cluster, move: Move, pace: str) -> None:
    cluster = unstarted
    cluster.up("--shards", 1, "--routers", 1)
    cluster.publish({"t": new_rows(range(100))})

    controllers = cluster.names("controller")
    for name in controllers:
        move(name)
        if pace == "at once" and name != controllers[-1]:
            continue
        table = new_rows(range(100))
        cluster.await_health()
        cluster.assert_serves(cluster.publish({"t": table}), {"t": table})

    # A cluster that has forgotten its router is healthy too.
    assert [router["state"] for router in cluster.status()["routers"]] == ["up"]


@pytest.mark.parametrize("path", ["routers", "auto"])
@pytest.mark.parametrize("names", ["same", "new"])
def test_a_running_client_follows_routers_that_all_move(
    unstarted: Cluster, move: Move, names: str, path: LookupPath
) -> None:
    cluster = unstarted
    cluster.up("--shards", 1, "--routers", 2, "--router-threads", 1)
    cluster.publish({"t": new_rows(range(100))})
    routers = cluster.names("router")
    addresses = [cluster.processes()[name]["address"] for name in routers]
    config = cluster.path / "routers-only.toml"
    others = re.sub(r"(?m)^(seeds|routers|controllers) = .*$", "", (cluster.path / "client.toml").read_text())
    config.write_text(f"{others}\nrouters = {addresses}\n")

    with sheaf.Client(config, path=path) as client:
        for name in routers:
            if names == "same":
                move(name)
            else:
                cluster.manage("add", "--routers", 1).json()
                cluster.kill(name)
            version = cluster.publish({"t": new_rows(range(100))})
            assert client.lookup({"t": [7]}, deadline_ms=20_000).version == version

        def lookups() -> float:
            client.lookup({"t": list(range(100))}, deadline_ms=20_000)
            live = routers if names == "same" else set(cluster.names("router")) - set(routers)
            return sum(cluster.metric(name, "sheaf_engine_ids_total") for name in live)

        before = lookups()
        assert eventually(lambda: lookups() > before)
