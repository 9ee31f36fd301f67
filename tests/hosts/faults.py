"""Faults of whole hosts. Each is noted in the checker's record, which holds every other host to be sound."""

import contextlib
import random
import time
import uuid
from collections.abc import Iterator
from typing import Any

from tests.checker.nemesis import GaveUpError
from tests.checker.record import PATHS
from tests.checker.run import Clients
from tests.checker.service import eventually, is_healthy
from tests.hosts.deployment import Deployment
from tests.hosts.host import CLIENTS_ADDRESS, Host

HOLD_S = 6
LARGEST_SKEW_S = 12 * 3600  # certificates are backdated by a day
LIGHT_LOSS_PERCENT = 1
HEAVY_LOSS_PERCENT = 30


class Faults:
    def __init__(self, deployment: Deployment, clients: Clients, seed: int) -> None:
        self._deployment = deployment
        self._hosts = deployment.hosts  # those that are not destroyed
        self._clients = clients
        self._random = random.Random(seed)

    def round(self) -> None:
        faults = [self.cut_zone, self.deafen, self.silence, self.lose_packets, self.cut_some_power]
        for fault in self._random.sample(faults, len(faults)):
            fault()
            self.heal()

    def heal(self) -> dict[str, Any]:
        start = time.time()
        status: dict[str, Any] = {}

        def healthy() -> bool:
            status.update(self._clients.observer.status() or {"leader": None})
            return is_healthy(status)

        if not eventually(healthy):
            self._clients.log.add("trouble", rule="heals", text=f"the cluster did not heal: {status}")
            raise GaveUpError
        self._clients.log.add("healed", start=start)
        for name in (name for host in self._hosts for name in host.exited()):
            self._clients.log.add("trouble", rule="alive", text=f"{name} exited")
        return status

    def cut_zone(self) -> None:
        zone = self._random.choice(self._hosts).zone
        self._partition("zone cut off", [host for host in self._hosts if host.zone == zone], True, True)

    def deafen(self) -> None:
        self._partition("one way, nothing arrives", self._one_of_each_role(), deaf=True, mute=False)

    def silence(self) -> None:
        self._partition("one way, nothing leaves", self._one_of_each_role(), deaf=False, mute=True)

    def lose_packets(self) -> None:
        """The light loss on all the other hosts excuses no failed lookup."""
        worst = self._one_of_each_role()
        everyone = [CLIENTS_ADDRESS, *(host.address for host in self._hosts)]
        with self._noted("packet loss", worst):
            for host in self._hosts:
                host.drop_incoming(everyone, HEAVY_LOSS_PERCENT if host in worst else LIGHT_LOSS_PERCENT)
            time.sleep(HOLD_S)
            self._reconnect()

    def cut_some_power(self) -> None:
        hosts = self._one_of_each_role()
        with self._noted("power cut of some", hosts):
            self._cut_power(hosts)
            time.sleep(HOLD_S / 2)
            self._boot(hosts)

    def cut_all_power(self) -> None:
        """Straight after a publish. With no other publisher at work, the audit reads that version."""
        self._clients.publish_in_calm()
        with self._noted("power cut of all", self._hosts):
            self._cut_power(self._hosts)
            self._boot(self._hosts)
        self._clients.audit(self.heal(), self._random.choice(PATHS))

    def destroy_a_node(self) -> None:
        """A spare must take over unaided. Only then is the node taken off the list."""
        name = self._random.choice(
            [node["name"] for node in self.heal()["nodes"] if node["shard"] is not None]
        )
        host = next(host for host in self._hosts if name in host.commands)
        self._clients.log.add("fault", id=uuid.uuid4().hex, kind="host destroyed", targets=[name])
        self._cut_power([host])
        host.drop_incoming(["0.0.0.0/0"])
        self._hosts.remove(host)
        self._deployment.nodes.remove(host)

        def replaced() -> bool:
            status = self._clients.observer.status() or {"nodes": []}
            unseated = any(node["name"] == name and node["shard"] is None for node in status["nodes"])
            return unseated and status["under_replicated"] == 0

        eventually(replaced)
        eventually(lambda: self._deployment.service.ask("forget", name).code == "ok")
        self.heal()

    def _one_of_each_role(self) -> list[Host]:
        """The controller is the leader."""
        leader = self.heal()["leader"]
        return [
            next(host for host in self._deployment.control if leader in host.commands),
            self._random.choice(self._deployment.routers),
            self._random.choice(self._deployment.nodes),
        ]

    def _partition(self, kind: str, inside: list[Host], deaf: bool, mute: bool) -> None:
        """The clients are outside. A mute host still reaches them, and so looks alive to them alone."""
        outside = [host for host in self._hosts if host not in inside]
        with self._noted(kind, inside):
            for host in inside if deaf else []:
                host.drop_incoming([CLIENTS_ADDRESS, *(other.address for other in outside)])
            for host in outside if mute else []:
                host.drop_incoming([other.address for other in inside])
            time.sleep(HOLD_S)
            self._reconnect()

    def _reconnect(self) -> None:
        for host in self._hosts:
            host.drop_incoming([])

    def _cut_power(self, hosts: list[Host]) -> None:
        for host in hosts:
            host.kill()
        for host in hosts:
            host.lose_unsynced_writes()

    def _boot(self, hosts: list[Host]) -> None:
        for host in hosts:
            # libfaketime does not reach etcd, and makes the controllers' gRPC timers spin.
            if host not in self._deployment.control:
                host.clock_offset_s = self._random.randint(-LARGEST_SKEW_S, LARGEST_SKEW_S)
            host.boot()

    @contextlib.contextmanager
    def _noted(self, kind: str, hosts: list[Host]) -> Iterator[None]:
        fault = uuid.uuid4().hex
        self._clients.log.add("fault", id=fault, kind=kind, targets=[n for h in hosts for n in h.commands])
        yield
        self._clients.log.add("lifted", faults=[fault])
