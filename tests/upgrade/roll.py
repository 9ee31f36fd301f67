"""Takes one cluster through the changelog's steps, one process at a time. Every lookup meanwhile is owed.

`tests.checker` is that of the release which PYTHONPATH names, so this may use only what both releases' have.
It runs in namespaces of its own, whose end is that of the servers.
"""

import argparse
import random
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

from tests.checker.availability import Limits
from tests.checker.check import check
from tests.checker.operations import AFTERMATH_S
from tests.checker.run import Clients, Options
from tests.checker.service import PATIENCE_S, LocalCluster, Service, eventually, is_healthy
from tests.scenarios.namespaces import set_up_namespaces

ROLES = ("shard", "router", "controller")
SHAPE = ("--shards", 3, "--spares", 1, "--routers", 2, "--router-threads", 2)
UNFINISHED = "the upgrade is not finished"


def run(*words: object) -> None:
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True, check=False)
    assert done.returncode == 0, done


class Deployment:
    """A local cluster's files and etcd. Its servers are started as a service manager would start them."""

    def __init__(self, folder: Path, old: Path, insecure: bool, keeps_founding: bool) -> None:
        self.cluster = LocalCluster(folder)
        self.client_file = folder / "client.toml"
        self._running: dict[str, subprocess.Popen[bytes]] = {}
        run(old, "cluster", "up", "--dir", folder, *SHAPE, *["--insecure"] * insecure)
        run(old, "cluster", "down", "--dir", folder)
        self.processes = self.cluster.processes()
        for name in () if keeps_founding else self.processes:
            self.cluster.wipe(name)
        run(old, "cluster", "start", "--dir", folder, *self.cluster.names("etcd"))
        self.servers = self.cluster.names(*ROLES)
        for name in self.servers:
            self.start(name, old)

    def start(self, name: str, program: Path) -> subprocess.Popen[bytes]:
        command = [program, self.processes[name]["role"], "--config", self.cluster.config(name)]
        with (self.cluster.path / "logs" / f"{name}.log").open("ab") as log:
            self._running[name] = subprocess.Popen(command, stdout=log, stderr=log)
        return self._running[name]

    def stop(self, name: str) -> Path:
        """Returns the program that it ran."""
        program = Path(f"/proc/{self._running[name].pid}/exe").resolve()
        self._running[name].terminate()
        assert self._running[name].wait(PATIENCE_S) == 0, self.cluster.log_tail(name)
        return program

    def restart_leader(self) -> None:
        """With the program that it had, so that either release may lead next."""
        name = self.cluster.ask("status").json()["leader"]
        self.start(name, self.stop(name))

    def is_ready(self, name: str) -> bool:
        assert self._running[name].poll() is None, self.cluster.log_tail(name)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            opener.open(f"http://{self.processes[name]['http_address']}/ready", timeout=PATIENCE_S).close()
        except OSError:
            return False
        return True


def upgrade(deployment: Deployment, name: str, arguments: argparse.Namespace) -> None:
    if deployment.processes[name]["role"] == "shard":
        deployment.cluster.ask("safe-to-stop", "--wait-s", PATIENCE_S // 2, name).json()
    deployment.stop(name)
    deployment.start(name, arguments.new)
    assert eventually(lambda: deployment.is_ready(name)), f"{name} did not become ready"


def roll(deployment: Deployment, clients: Clients, arguments: argparse.Namespace) -> None:
    names = random.Random(arguments.seed).sample(deployment.servers, len(deployment.servers))
    if arguments.order:
        names.sort(key=lambda name: arguments.order.index(deployment.processes[name]["role"]))

    def await_publish() -> None:
        before = clients.published()
        assert eventually(lambda: clients.published() > before), deployment.cluster.ask("status")

    def is_finished() -> bool:
        status = clients.observer.status()
        return bool(status and is_healthy(status) and UNFINISHED not in str(status["warnings"]))

    start = time.time()
    for name in names:
        await_publish()  # so that every mixture makes a version
        if arguments.elections:
            deployment.restart_leader()
            await_publish()
        upgrade(deployment, name, arguments)
    assert eventually(is_finished), deployment.cluster.ask("status")
    await_publish()
    time.sleep(AFTERMATH_S)
    clients.log.add("operated", name="upgrade", start=start)


def assert_an_old_leader_makes_way(deployment: Deployment, clients: Clients, old: Path) -> None:
    """A controller goes back to the old release, and is the first to find that etcd was erased."""
    cluster = deployment.cluster
    programs = {name: deployment.stop(name) for name in cluster.names("controller")}
    cluster.kill(*cluster.names("etcd"))
    for name in cluster.names("etcd"):
        cluster.wipe(name)
    run(old, "cluster", "start", "--dir", cluster.path, *cluster.names("etcd"))
    leader, _ = programs.popitem()
    deployment.start(leader, old)
    assert eventually(lambda: deployment.is_ready(leader))
    for name, program in programs.items():
        deployment.start(name, program)
    assert eventually(lambda: f"upgrade {leader}" in cluster.ask("status").out), cluster.ask("status")
    clients.conclude()


def assert_level_has_risen(deployment: Deployment, old: Path) -> None:
    name = deployment.cluster.names("shard")[0]
    deployment.stop(name)
    assert deployment.start(name, old).wait(PATIENCE_S) != 0
    assert "this release reads up to" in deployment.cluster.log_tail(name)


def main() -> int:
    parser = argparse.ArgumentParser()
    parser.add_argument("folder", type=Path)
    parser.add_argument("--old", type=Path, required=True, help="an earlier release's sheaf")
    parser.add_argument("--local-founding", action="store_true", help="keep that of `cluster up`")
    parser.add_argument("--new", type=Path, required=True)
    parser.add_argument("--order", nargs=len(ROLES), choices=ROLES, help="by default, the roles are mixed")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--elections", action="store_true", help="also change the leader before each step")
    parser.add_argument("--insecure", action="store_true")
    arguments = parser.parse_args()
    set_up_namespaces()
    arguments.folder.mkdir(parents=True)

    deployment = Deployment(
        arguments.folder / "cluster",
        arguments.old,
        arguments.insecure,
        arguments.local_founding,
    )
    # A local cluster also gets a reader of gRPC, which needs TLS.
    service = Service(deployment.client_file) if arguments.insecure else deployment.cluster
    options = Options(arguments.folder, seed=arguments.seed, rollouts=True)
    clients = Clients(service, options)
    if not arguments.local_founding:
        run(arguments.old, "init", "--cluster", deployment.client_file)
        clients.log.add("init", version=service.ask("recover").json()["next_version"])
    assert eventually(lambda: all(map(deployment.is_ready, deployment.servers)))
    clients.publish_in_calm()
    with clients.reading():
        with clients.publishing(range(0)):
            roll(deployment, clients, arguments)
        clients.conclude()
    assert_an_old_leader_makes_way(deployment, clients, arguments.old)
    assert_level_has_risen(deployment, arguments.old)
    deployment.cluster.remove()

    verdict = check([arguments.folder], Limits(options.stall_s))
    print(verdict.report())
    return 1 if verdict.broken else 0


if __name__ == "__main__":
    sys.exit(main())
