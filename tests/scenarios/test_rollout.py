"""Restarts by an orchestrator that asks nothing but /ready."""

import socket
import subprocess
import threading
from collections.abc import Iterator
from contextlib import ExitStack

import pytest

import sheaf
from sheaf.client import LookupPath
from tests.checker.service import PROGRAMS, eventually
from tests.interfaces.support import held_port
from tests.scenarios.support import DEADLINE, Cluster, Table, new_rows, readiness_at, replicas

READY = "ready\n"
# A copy of 2,000 wide rows then takes a second.
SLOW_REPAIRS = "repair_bytes_per_s = 1000000"
WIDE = 1024


class Orchestrator:
    """Unlike `sheaf cluster start`, it waits for nothing else."""

    def __init__(self, cluster: Cluster, stack: ExitStack) -> None:
        self.cluster = cluster
        self.stack = stack
        self.running: dict[str, subprocess.Popen[bytes]] = {}

    def up(self, *options: object) -> Cluster:
        self.cluster.up("--router-threads", 1, *options)
        self.processes = self.cluster.processes()
        self.await_ready(*self.cluster.names("shard", "router", "controller"))
        return self.cluster

    def readiness(self, name: str) -> str:
        return readiness_at(self.processes[name]["http_address"])

    def await_ready(self, *names: str) -> None:
        def all_say() -> set[str]:
            return set(map(self.readiness, names))

        assert eventually(lambda: all_say() == {READY}), all_say()

    def stop(self, *names: str) -> None:
        self.cluster.kill(*names)
        for name in names:
            if process := self.running.pop(name, None):
                process.kill()
                process.wait()

    def start(self, *names: str) -> None:
        for name in names:
            log = self.stack.enter_context((self.cluster.path / "logs" / f"{name}.log").open("a"))
            command = [
                PROGRAMS / "sheaf",
                self.processes[name]["role"],
                "--config",
                self.cluster.config(name),
            ]
            self.running[name] = self.stack.enter_context(subprocess.Popen(command, stderr=log))
            self.stack.callback(self.running[name].kill)

    def edit(self, name: str, old: str, new: str) -> None:
        file = self.cluster.config(name)
        file.write_text(file.read_text().replace(old, new, 1))

    def roll(self, *names: str, wipe: bool = False, move: bool = False) -> None:
        for name in names:
            self.stop(name)
            if wipe:
                self.cluster.wipe(name)
            if move:
                address = f"127.0.0.2:{held_port(self.stack, '127.0.0.2')}"
                self.edit(name, f'\nlisten = "{self.processes[name]["address"]}"', f'\nlisten = "{address}"')
            self.start(name)
            self.await_ready(name)


@pytest.fixture
def orchestrator(unstarted: Cluster) -> Iterator[Orchestrator]:
    with ExitStack() as stack:
        yield Orchestrator(unstarted, stack)


def test_empty_disks_lose_no_pinned_or_held_version_of_any_model(orchestrator: Orchestrator) -> None:
    cluster = orchestrator.up("--shards", 1, "--routers", 1)
    cluster.configure({"shard": SLOW_REPAIRS})
    published = []
    for model, options in ("ctr", []), ("default", []), ("ctr", ["--hold"]), ("default", []), ("default", []):
        tables = {"t": new_rows(range(2000), WIDE)}
        published.append((cluster.publish(tables, "--model", model, *options), model, tables))
        if len(published) == 2:
            cluster.ask("pin", "--version", published[-1][0]).json()
    orchestrator.roll(*replicas(0), wipe=True)
    orchestrator.stop(*replicas(0, [0, 1]))
    for version, model, tables in published:
        cluster.assert_serves(version, tables, "--model", model, "--version", version)


def test_a_node_is_not_ready_before_it_has_the_copy_that_it_parks(orchestrator: Orchestrator) -> None:
    cluster = orchestrator.up("--shards", 2, "--routers", 1)
    cluster.configure({"shard": SLOW_REPAIRS})
    cluster.publish({"t": new_rows(range(10), WIDE)})
    orchestrator.stop("shard-1-0")
    tables = {"t": new_rows(range(4000), WIDE)}
    version = cluster.publish(tables)
    cluster.publish({"t": new_rows(range(4000), WIDE)})
    host = max(replicas(0), key=lambda name: cluster.metric(name, "sheaf_shard_memory_bytes"))
    orchestrator.roll(host, wipe=True)
    orchestrator.stop(*replicas(1, [1, 2]))
    cluster.assert_serves(version, tables, "--version", version)


def test_a_draft_outlasts_a_roll_between_its_parts(orchestrator: Orchestrator) -> None:
    cluster = orchestrator.up("--shards", 1, "--routers", 1)
    cluster.ask("draft begin", "--key", "job", "--parts", 2, "t=4,float32").json()
    table: Table = {}
    for part in 0, 1:
        rows = new_rows(range(part, 1000, 2))
        table |= rows
        cluster.ask("draft write", "--key", "job", "--part", part, cluster.folder({"t": rows})).json()
        orchestrator.roll(*replicas(0), wipe=part == 1)
    cluster.assert_serves(cluster.ask("draft commit", "--key", "job").json()["version"], {"t": table})


@pytest.mark.parametrize("path", ["direct", "routers"])
def test_no_lookup_fails_while_every_server_moves(orchestrator: Orchestrator, path: LookupPath) -> None:
    cluster = orchestrator.up("--shards", 1, "--routers", 2)
    cluster.publish({"t": new_rows(range(100_000))})
    failures, ended = [], threading.Event()
    with sheaf.Client(cluster.path, path=path) as client:

        def read() -> None:
            first = 0
            while not ended.wait(0.01):
                first = (first + 100) % 100_000
                try:
                    client.lookup({"t": list(range(first, first + 100))}, deadline_ms=20_000)
                except sheaf.SheafError as error:
                    failures.append(str(error))

        reader = threading.Thread(target=read)
        reader.start()
        try:
            orchestrator.roll(*cluster.names("shard"), *cluster.names("router"), move=True)
            orchestrator.roll(*cluster.names("controller"), move=True)
        finally:
            ended.set()
            reader.join()
    assert not failures


@pytest.mark.parametrize("role", ["shard", "router", "controller"])
def test_a_server_that_nobody_reaches_is_not_ready(orchestrator: Orchestrator, role: str) -> None:
    cluster = orchestrator.up("--shards", 1, "--routers", 2)
    name = cluster.names(role)[0]
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{deaf.getsockname()[1]}"
        orchestrator.stop(name)
        orchestrator.edit(name, "\nlisten =", f'\nadvertise = "{address}"\nlisten =')
        orchestrator.start(name)
        assert eventually(lambda: f"called {address}" in orchestrator.readiness(name)), (
            orchestrator.readiness(name)
        )


def test_a_new_cluster_is_ready_before_init(orchestrator: Orchestrator) -> None:
    cluster = orchestrator.up("--shards", 1, "--routers", 2)
    servers, etcd = cluster.names("shard", "router", "controller"), cluster.names("etcd")
    orchestrator.stop(*servers, *etcd)
    for name in *servers, *etcd:
        cluster.wipe(name)
    orchestrator.start(*servers)
    assert eventually(lambda: any(cluster.data("shard-0-0").glob("*")))  # Otherwise `start` would found it.
    cluster.start(*etcd)
    orchestrator.await_ready(*servers)
    cluster.ask("init").json()
    orchestrator.await_ready(*servers)


@pytest.mark.parametrize("shards", [1, 2])
def test_the_last_of_each_role_is_ready_after_a_restart(orchestrator: Orchestrator, shards: int) -> None:
    cluster = orchestrator.up("--shards", shards, "--routers", 2)
    cluster.publish({"t": new_rows(range(10))})
    for last, *others in replicas(0), cluster.names("router"), cluster.names("controller"):
        orchestrator.stop(*others)
        orchestrator.roll(last)


def test_empty_disks_wait_for_a_dead_peer_only_until_it_would_lose_its_seat(
    orchestrator: Orchestrator,
) -> None:
    cluster = orchestrator.up("--shards", 1, "--routers", 1)
    cluster.configure({"controller": "replace_after_s = 5"})
    tables = {"t": new_rows(range(10))}
    version = cluster.publish(tables)
    *wiped, dead = replicas(0)
    orchestrator.stop(*wiped, dead)
    for name in wiped:
        cluster.wipe(name)
    orchestrator.start(*wiped)
    orchestrator.await_ready(*wiped)
    orchestrator.start(dead)
    cluster.assert_serves(version, tables)


def test_a_cold_start_with_no_leader_and_an_open_draft_comes_up_and_the_last_stay_ready(
    orchestrator: Orchestrator,
) -> None:
    cluster = orchestrator.up("--shards", 1, "--routers", 2)
    cluster.publish({"t": new_rows(range(10))})
    cluster.ask("draft begin", "--key", "job", "--parts", 2, "t=4,float32").json()
    cluster.ask("draft write", "--key", "job", "--part", 0, cluster.folder({"t": new_rows(range(10))})).json()
    nodes, routers, controllers = map(cluster.names, ("shard", "router", "controller"))
    orchestrator.stop(*nodes, *routers, *controllers)
    orchestrator.start(*nodes, routers[0])
    orchestrator.await_ready(*nodes, routers[0])

    orchestrator.stop(*nodes[1:])
    orchestrator.start(controllers[0])
    assert eventually(lambda: cluster.lookup({"t": [7]}, "--direct", *DEADLINE).json()["in_doubt"])
    orchestrator.await_ready(nodes[0], routers[0], controllers[0])


def test_a_roll_beside_a_dead_witness_makes_no_cold_start(orchestrator: Orchestrator) -> None:
    """It would, if a witness were restarted during the election."""
    cluster = orchestrator.up("--shards", 1, "--routers", 1)
    cluster.publish({"t": new_rows(range(10))})
    dead, *alive = replicas(0)
    orchestrator.stop(dead)
    orchestrator.roll(cluster.status()["leader"], *alive)
    assert cluster.publish({"t": new_rows(range(10))}) == 2
