"""Every controller, router or shard node moves to a new address while their users keep running."""

import functools
import re
import subprocess
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

import sheaf
from sheaf.client import LookupPath
from tests.checker.service import PROGRAMS, eventually
from tests.interfaces.support import held_port
from tests.scenarios.support import DEADLINE, Cluster, new_rows, rows_of

Move = Callable[..., str]


def is_ready(http_address: str) -> bool:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        opener.open(f"http://{http_address}/ready").close()
    except (urllib.error.URLError, ConnectionError):
        return False
    return True


def test_a_file_whose_seeds_were_all_replaced_still_finds_the_cluster(
    unstarted: Cluster, tmp_path: Path
) -> None:
    cluster = unstarted
    cluster.up("--shards", 1, "--routers", 0)
    tables = {"t": new_rows(range(10))}
    version = cluster.publish(tables)
    file = cluster.path / "client.toml"
    text, seeds = file.read_text(), cluster.names("shard")
    cluster.manage("add", "--spares", 3).json()
    for name in seeds:
        cluster.ask("drain", name).json()
    cluster.await_health()
    cluster.kill(*seeds)
    file.write_text(text)

    assert rows_of(cluster.lookup({"t": [7]}, *DEADLINE).json(), "t") == [tables["t"][7]]
    assert cluster.ask("export", tmp_path / "backup").json()["version"] == version


@pytest.fixture
def move(unstarted: Cluster) -> Iterator[Move]:
    """Kills a process, starts it at a new address, updates the files, and returns that address."""
    cluster = unstarted
    with ExitStack() as stack:

        def move_one(name: str, *, ready: bool = True) -> str:
            old = cluster.processes()[name]
            address = f"127.0.0.1:{held_port(stack)}"
            cluster.kill(name)
            for file in cluster.path / "client.toml", *(cluster.path / "config").glob("*.toml"):
                file.write_text(file.read_text().replace(f'"{old["address"]}"', f'"{address}"'))
            log = stack.enter_context((cluster.path / "logs" / f"{name}.log").open("a"))
            command = [PROGRAMS / "sheaf", old["role"], "--config", cluster.config(name)]
            process = stack.enter_context(subprocess.Popen(command, stderr=log))
            stack.callback(process.kill)
            assert not ready or eventually(lambda: is_ready(old["http_address"])), cluster.log_tail(name)
            return address

        yield move_one


@pytest.mark.parametrize("pace", ["with publishes between", "at once"])
def test_running_nodes_and_routers_follow_controllers_that_all_move(
    unstarted: Cluster, move: Move, pace: str
) -> None:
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


def test_a_running_client_finds_nodes_that_have_all_moved_at_once(unstarted: Cluster, move: Move) -> None:
    cluster = unstarted
    cluster.up("--shards", 1, "--routers", 0)
    version = cluster.publish({"t": new_rows(range(100))})
    with sheaf.Client(cluster.path / "client.toml", cache_bytes=0) as client:
        cluster.kill(*cluster.names("shard"))
        for name in cluster.names("shard"):
            move(name, ready=False)

        def reads() -> bool:
            with suppress(sheaf.UnavailableError):
                return client.lookup({"t": [7]}, deadline_ms=20_000).version == version
            return False

        assert eventually(reads)


def test_an_open_part_follows_nodes_that_move(unstarted: Cluster, move: Move) -> None:
    cluster = unstarted
    cluster.up("--shards", 1, "--routers", 1)
    cluster.publish({"t": (table := new_rows(range(100)))})
    draft = sheaf.Draft(cluster.path, {"t": sheaf.Patch()})
    with draft.part() as part:
        for name in cluster.names("shard"):
            move(name)
        part.delete("t", [7])
    del table[7]
    cluster.assert_serves(draft.commit(), {"t": table})


def client_of_routers(cluster: Cluster, path: LookupPath) -> sheaf.Client:
    """Its file names the routers and nothing else."""
    cluster.up("--shards", 1, "--routers", 2, "--router-threads", 1)
    cluster.publish({"t": new_rows(range(100))})
    addresses = [cluster.processes()[name]["address"] for name in cluster.names("router")]
    config = cluster.path / "routers-only.toml"
    others = re.sub(r"(?m)^(seeds|routers|controllers) = .*$", "", (cluster.path / "client.toml").read_text())
    config.write_text(f"{others}\nrouters = {addresses}\n")
    return sheaf.Client(config, path=path)


def comes_to_use(client: sheaf.Client, routers: set[str]) -> bool:
    """By the client's connections, since on the default path it need send them no ID."""

    def usable() -> set[str]:
        client.lookup({"t": list(range(100))}, deadline_ms=20_000)
        return {peer.address for peer in client.metrics().peers if peer.is_router and peer.state == "serving"}

    return bool(eventually(lambda: usable() == routers))


@pytest.mark.parametrize("path", ["routers", "auto"])
@pytest.mark.parametrize("names", ["same", "new"])
def test_a_running_client_fails_no_lookup_while_the_routers_move_in_turn(
    unstarted: Cluster, move: Move, names: str, path: LookupPath
) -> None:
    cluster = unstarted
    with client_of_routers(cluster, path) as client:

        def sends_ids_to(router: str) -> bool:
            before = cluster.metric(router, "sheaf_engine_ids_total")
            for _ in range(10):
                client.lookup({"t": list(range(100))}, deadline_ms=20_000)
            return cluster.metric(router, "sheaf_engine_ids_total") >= before + 100

        addresses: dict[str, str] = {}
        for name in cluster.names("router"):
            if names == "same":
                addresses[name] = move(name)
            else:
                known = cluster.names("router")
                cluster.manage("add", "--routers", 1).json()
                [successor] = set(cluster.names("router")) - set(known)
                addresses[successor] = cluster.processes()[successor]["address"]
                cluster.kill(name)
            version = cluster.publish({"t": new_rows(range(100))})
            assert client.lookup({"t": [7]}, deadline_ms=20_000).version == version

        assert comes_to_use(client, set(addresses.values()))
        for router in addresses if path == "routers" else ():
            assert eventually(functools.partial(sends_ids_to, router))


@pytest.mark.parametrize("path", ["routers", "auto"])
def test_a_running_client_fails_no_lookup_after_all_routers_moved_before_it_heard(
    unstarted: Cluster, move: Move, path: LookupPath
) -> None:
    cluster = unstarted
    with client_of_routers(cluster, path) as client:
        routers = cluster.names("router")
        cluster.kill(*routers)
        addresses = {move(name) for name in routers}

        assert client.lookup({"t": [7]}, deadline_ms=20_000).version == 1
        assert comes_to_use(client, addresses)
