"""Faults of several steps, which chance would never put in the right order. Each starts from full health.

Those in cold_starts.py apart, none destroys what promise 3 needs, or gets an administrator unless it wipes
most of the witnesses (journal/bugs/most-witnesses-wiped.md).
"""

import functools
import itertools
import re
import shutil
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from tests.checker.cold_starts import ColdStarts
from tests.checker.nemesis import LONG_HOLD_S, Nemesis
from tests.checker.plot import Plot
from tests.checker.record import PATHS, EventLog
from tests.checker.service import LocalCluster, eventually, seats_of
from tests.checker.workload import TABLES, Change

# Ahead of any number that a run takes from a clock, so that whatever goes by numbers alone prefers the other
# cluster.
FOREIGN_VERSION = 5_000_000_000_000
ROUTER_RESTARTS = 5
NEW_CLIENTS = 10  # on each path, after each restart
REPLACEMENT_S = 30  # the longest wait for spares to take seats, since a rebalance may be using them


def make_foreign_disks(folder: Path, shards: int, model: str, log: EventLog) -> list[Path]:
    """Of a stopped cluster with the same node names, tables and IDs, but other rows."""
    foreign = LocalCluster(folder / "foreign", model)
    for name, table in TABLES.items():
        Change(name, "replace", table.shapes[0], salt=0).write(foreign.path / "rows")
    try:
        foreign.up("--shards", shards, "--routers", 0)
        foreign.ask("publish", foreign.path / "rows").json()
        foreign.ask("recover", "--next-version", FOREIGN_VERSION).json()
        log.add("foreign", version=foreign.ask("rollback", "--to", 1).json()["version"])
    finally:
        foreign.manage("down")
        shutil.rmtree(foreign.path / "rows")
    for name in foreign.names("etcd"):
        foreign.wipe(name)
    return [foreign.data(name) for name in foreign.names("shard")]


def _segments(disk: Path) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in disk.glob("segment-*")}


class Disasters(Plot):
    def __init__(
        self,
        nemesis: Nemesis,
        foreign_disks: Callable[[], list[Path]],
        cold_starts: ColdStarts,
        only: str,
        log: EventLog,
        seed: int,
    ) -> None:
        super().__init__(nemesis, log, f"disasters {seed}")
        self._foreign_disks = functools.cache(foreign_disks)
        kinds: dict[str, Callable[[dict[str, Any]], None]] = {
            "zone down": self._lose_zone,
            "foreign disk": lambda _: self._insert_foreign_disk(),
            "stale nodes, etcd lost": lambda status: self._return_stale_nodes(status, restore=False),
            "stale nodes, etcd restored": lambda status: self._return_stale_nodes(status, restore=True),
        }
        self._kinds = {
            kind: act for kind, act in (kinds | cold_starts.kinds).items() if re.search(only, kind)
        }
        if not self._kinds:
            raise ValueError(f"no disaster is named like '{only}'")
        self._turns = itertools.cycle(self._kinds)
        self._count = 0

    def rounds(self) -> int:
        """How often every kind has struck."""
        return self._count // len(self._kinds)

    def strike(self) -> dict[str, Any]:
        """Returns the status that showed full health again."""
        kind = next(self._turns)
        try:
            self._kinds[kind](self._nemesis.heal())
        finally:
            self._nemesis.lift()  # Even a run that gives up waits for its publishers to learn their outcomes.
        self._count += 1
        self._log.add("disaster", kind=kind)
        return self._nemesis.heal()

    def _lose_zone(self, status: dict[str, Any]) -> None:
        """Recovery's caution may not stop publishing after an ordinary failure."""
        zone = [self._random.choice(seats) for seats in seats_of(status)]
        zone += [status["leader"], *(self._random.choice(self._cluster.names(r)) for r in ("etcd", "router"))]
        self._nemesis.crash("kill a zone with the leader", *zone)
        self._await_publish(f"without {zone}")

    def _return_stale_nodes(self, status: dict[str, Any], restore: bool) -> None:
        """Replicas miss some versions and lose their seats. They return to an etcd that knows no better,
        while every node that does is away. Wiped peers come with them, so that each shard seems to have two.
        """
        nemesis, etcd = self._nemesis, self._cluster.names("etcd")
        if restore:
            nemesis.crash("stop etcd for a backup", *etcd)
            for name in etcd:
                self._cluster.back_up(name)
            nemesis.lift()
            status = nemesis.heal()
        pairs = [self._random.sample(seats, 2) for seats in seats_of(status)]
        stale, wiped = ([pair[i] for pair in pairs] for i in (0, 1))
        nemesis.crash("kill one replica of every shard", *stale)
        replaced = eventually(
            lambda: any(node["name"] in stale and node["shard"] is None for node in self._status()["nodes"]),
            REPLACEMENT_S,
        )
        self._await_publish(f"without {stale}")

        control_plane = self._cluster.names("controller", "etcd")
        others = [name for name in self._cluster.names("shard") if name not in stale]
        before = self._status()
        kind = f"lose etcd after seats {'moved' if replaced else 'stayed'}"
        nemesis.crash(kind, *others, *control_plane)
        for name in etcd:
            (self._cluster.restore if restore else self._cluster.wipe)(name)
        for name in wiped:
            self._cluster.wipe(name)
        nemesis.start(*control_plane, *stale, *wiped)
        time.sleep(2 * LONG_HOLD_S)
        self._check_awaited(set(others))
        witnesses = set(before.get("witnesses", ()))
        if 2 * len(lost := witnesses.intersection(wiped)) > len(witnesses):
            nemesis.lift()
            self._accept_loss(sorted(lost))

    def _accept_loss(self, lost: list[str]) -> None:
        """No proof can come, so the leader must await just these. The run still owes every version."""

        def named() -> bool:
            reply = self._cluster.ask("recover")
            return reply.code == "ok" and sorted(reply.json()["awaited"]) == lost

        if not eventually(named):
            self._give_up("writable", f"`sheaf recover` does not await just the wiped witnesses, {lost}")
        elif (reply := self._cluster.ask("recover", "--accept-loss", *lost)).code != "ok":
            self._give_up("heals", f"the loss of {lost} was not accepted: {reply.err}")
        else:
            self._log.add("accepted", lost=lost)

    def _insert_foreign_disk(self) -> None:
        """The node is one that new readers ask first. Clients and routers start afresh meanwhile."""
        nemesis = self._nemesis
        name = self._cluster.names("shard")[0]
        source = self._random.choice(self._foreign_disks())
        nemesis.crash("foreign disk", name)
        self._cluster.wipe(name)
        shutil.copytree(source, self._cluster.data(name), dirs_exist_ok=True)
        self._cluster.manage("start", name)  # It may refuse.
        self._bring_newcomers()

        def shown() -> bool:
            status = self._status()
            is_up = any(node["name"] == name and node["state"] == "up" for node in status["nodes"])
            return not is_up and any(node["name"] == name for node in status["foreign"])

        if not eventually(shown):
            self._give_up("foreign", f"status does not show that {name} has another cluster's disk")
        self._cluster.kill(name)
        if not _segments(source).items() <= _segments(self._cluster.data(name)).items():
            self._give_up("foreign", f"{name} deleted or changed another cluster's rows")
        self._cluster.wipe(name)

    def _bring_newcomers(self) -> None:
        """Each is owed an answer, since two replicas and two routers are sound."""
        router = self._random.choice(self._cluster.names("router"))
        for _ in range(ROUTER_RESTARTS):
            self._nemesis.crash("restart", router)
            self._nemesis.start(router)
            for path in PATHS * NEW_CLIENTS:
                if (reply := self._nemesis.readers.glance(path)).code != "ok":
                    self._give_up("foreign", f"beside another cluster's disk, a new client got: {reply.err}")
