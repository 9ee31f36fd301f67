"""Makes records: of a local cluster under the nemesis or the operator, or of any cluster under
someone else's faults.
"""

import contextlib
import functools
import random
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from tests.checker.cold_starts import ColdStarts
from tests.checker.disasters import Disasters, make_foreign_disks
from tests.checker.drills import Drills
from tests.checker.machines import Machines
from tests.checker.nemesis import GaveUpError, Nemesis, Network
from tests.checker.operations import Operator
from tests.checker.publishers import Publisher, whole_lanes
from tests.checker.readers import LARGE_CACHE_BYTES, Observer, Readers
from tests.checker.record import PATHS, EventLog
from tests.checker.service import LocalCluster, Service, eventually, is_healthy, version_of
from tests.checker.workload import TABLES

# Shorter than the defaults, so that versions retire, spares step in and scrubs finish all through a run.
SETTINGS = {"controller": "retire_after_s = 2\nreplace_after_s = 6", "shard": "scrub_interval_s = 20"}
SETTINGS["router-0"] = f"cache_bytes = {LARGE_CACHE_BYTES}"
SPARES = 4  # enough for one more shard, and one over
ROUTERS = 3
# Three lanes of one shard each, which it always pays to call directly, and three wide shards.
SPLIT_SHARDS = 6
SPLITTING_LOOKUP = (f"users={','.join(map(str, range(2500)))}", "items=0", "tiny=0")
AUDIT_SHARE = 0.15  # of the moments of full health
DISASTER_SHARE = 0.1  # of the rounds, until there were enough
PROGRESS_PERIOD_S = 30

WIND_UP = threading.Event()  # ends a run early, but in good order


@dataclass
class Options:
    folder: Path
    name: str = "local"  # of this machine's part of the record
    seed: int = 1
    # A run goes on until it has reached all four.
    duration_s: float = 0
    faults: int = 0
    publishes: int = 0
    disasters: int = 0  # of each kind
    only: str = ""  # a pattern for those kinds
    operations: int = 0  # if not 0, rounds of the live operations take the place of faults
    readers: int = 6
    publishers: int = 3
    read_pause_us: int = 20_000
    publish_pause_s: float = 2.0
    shards: int = 3
    model: str = "default"
    drills: bool = False
    split: bool = False
    whole_lanes: bool = False
    rollouts: bool = False
    online: bool = False
    erasures: bool = False
    sick: bool = False
    network: bool = True
    stall_s: float = 20.0


class Clients:
    """One machine's readers and publishers."""

    def __init__(self, service: Service, options: Options) -> None:
        self._service = service
        self._options = options
        self.log = EventLog(options.folder, options.name)
        self.observer = Observer(service, self.log)
        self.readers = Readers(service, options.folder, options.name, self.log)
        self.confirmed = threading.Event()  # set at each successful publish
        self._publishers = [self.new_publisher(f"trainer{index}") for index in range(options.publishers)]

    def new_publisher(self, name: str) -> Publisher:
        options = self._options
        return Publisher(
            self._service, options.folder, f"{options.name}-{name}", self.log, options.seed, self.confirmed
        )

    def published(self) -> int:
        return sum(publisher.published for publisher in self._publishers)

    @contextlib.contextmanager
    def reading(self) -> Iterator[None]:
        try:
            self.readers.start(self._options.readers, self._options.read_pause_us, self._options.rollouts)
            yield
        finally:
            self.readers.stop()

    @contextlib.contextmanager
    def publishing(self, shards: range) -> Iterator[None]:
        stop = threading.Event()
        lanes = (0,) if self._options.split else (0, 0, 1, 2)  # 0 leaves it to the planner
        with ThreadPoolExecutor(1 + len(self._publishers)) as pool:
            tasks = [pool.submit(self.observer.watch, stop)]
            for index, publisher in enumerate(self._publishers):
                own = list(TABLES)[index % len(TABLES) :: len(self._publishers)]
                publisher.rolls_out = self._options.rollouts
                publisher.trains_online = self._options.online
                publisher.erases = self._options.erasures
                publisher.keeps_whole_lanes = self._options.whole_lanes
                publisher.owns_side_model = index == 0
                tasks.append(
                    pool.submit(publisher.run, stop, own, self._options.publish_pause_s, shards, lanes)
                )
            try:
                yield
            finally:
                stop.set()
        for task in tasks:
            task.result()

    @contextlib.contextmanager
    def intermission(self) -> Iterator[None]:
        """Every publisher has learned how its last operation ended, and begins no other."""
        with contextlib.ExitStack() as stack:
            for publisher in self._publishers:
                stack.enter_context(publisher.busy)
            yield

    def publish_in_calm(self) -> None:
        if not any(self._publishers[0].publish_everything() for _ in range(3)):
            self.log.add("trouble", rule="heals", text="a healthy cluster refused three publishes in a row")
            raise GaveUpError

    def split_the_plan(self) -> None:
        """The readers' requests are too small for the planner to split, but it keeps a split that it has."""

        def planned() -> bool:
            self._service.ask("lookup", *SPLITTING_LOOKUP)
            return bool(self._service.ask("plan").json()["wide_shards"])

        if not (eventually(planned) and self._publishers[0].rebalance()):
            self.log.add("trouble", rule="operates", text="dense traffic got no split plan")
            raise GaveUpError

    def make_whole_lanes(self) -> None:
        if not self._publishers[0].rebalance(*whole_lanes(self._options.shards)):
            self.log.add("trouble", rule="operates", text="a healthy cluster got no whole lanes")
            raise GaveUpError

    def audit(self, status: dict[str, Any], path: str = "direct") -> None:
        for version in status["retained"]:
            self.readers.audit(version, path)
        if self._options.rollouts:
            self.readers.export(version_of(status, self._service.model))
        self.observer.status()  # shows which of them were retained throughout

    def conclude(self) -> None:
        """With no fault in force: the cluster must tidy up, serve all that it retains, and take a publish."""
        status: dict[str, Any] = {}

        def settled() -> bool:
            status.update(self.observer.status() or {"leader": None})
            return is_healthy(status) and not status["drafts"]

        if not eventually(settled):
            self.log.add("trouble", rule="heals", text=f"the cluster did not settle at the end: {status}")
            raise GaveUpError
        for path in PATHS:
            self.audit(status, path)
        self.publish_in_calm()
        self.observer.status()


def run_local(options: Options) -> None:
    shape = ["--shards", options.shards, "--spares", SPARES, "--routers", ROUTERS, "--router-threads", 3]
    with contextlib.ExitStack() as stack, contextlib.suppress(GaveUpError):
        cluster = LocalCluster(options.folder / "cluster", options.model)
        stack.callback(cluster.remove)
        cluster.up(*shape)
        cluster.configure(SETTINGS)
        machines = stack.enter_context(contextlib.closing(Machines(cluster))) if options.sick else None
        network = stack.enter_context(contextlib.closing(Network())) if options.network else None
        clients = Clients(cluster, options)
        clients.publish_in_calm()
        if options.online:
            cluster.ask("keep-versions", "--model", options.model, "--every=5s", "--for=20s").json()
        if options.erasures:
            clients.new_publisher("eraser").erase_little()
        if options.split:
            clients.split_the_plan()
        if options.whole_lanes:
            clients.make_whole_lanes()
        stack.enter_context(clients.reading())
        if options.operations:
            with clients.publishing(range(0)):
                _operate(cluster, clients, options)
        else:
            shards = range(0) if options.split else range(max(options.shards - 1, 2), options.shards + 2)
            nemesis = _new_nemesis(cluster, network, machines, clients, options)
            nemesis.counts_on_three_copies = not options.online
            if options.drills:
                Drills(nemesis, clients.new_publisher("drill"), clients.log).perform_all(options.network)
            with clients.publishing(shards):
                _torment(nemesis, clients, options)
        clients.conclude()


def _operate(cluster: LocalCluster, clients: Clients, options: Options) -> None:
    publisher = clients.new_publisher("operator")
    operator = Operator(cluster, publisher, clients.observer, clients.log, options.seed)
    for _ in range(options.operations):
        if not WIND_UP.is_set():
            operator.perform_all(options.shards, clients.audit, options.whole_lanes)


def _new_nemesis(
    cluster: LocalCluster,
    network: Network | None,
    machines: Machines | None,
    clients: Clients,
    options: Options,
) -> Nemesis:
    return Nemesis(
        cluster,
        clients.readers,
        clients.observer,
        clients.confirmed,
        clients.log,
        network,
        machines,
        clients.new_publisher("rescuer"),
        options.seed,
        options.stall_s,
    )


def _torment(nemesis: Nemesis, clients: Clients, options: Options) -> None:
    disks = functools.partial(make_foreign_disks, options.folder, options.shards, options.model, clients.log)
    cold_starts = ColdStarts(
        nemesis, clients.new_publisher("restorer"), clients.intermission, clients.log, options.seed
    )
    disasters = Disasters(nemesis, disks, cold_starts, options.only, clients.log, options.seed)
    draw = random.Random(options.seed)
    start = reported = time.monotonic()
    nemesis.heal()
    while not WIND_UP.is_set():
        enough_faults = (
            time.monotonic() >= start + options.duration_s
            and nemesis.count >= options.faults
            and clients.published() >= options.publishes
        )
        if disasters.rounds() < options.disasters and (enough_faults or draw.random() < DISASTER_SHARE):
            clients.audit(disasters.strike())
        elif enough_faults:
            break
        elif nemesis.round() and draw.random() < AUDIT_SHARE:
            clients.audit(nemesis.heal())
        if time.monotonic() > reported + PROGRESS_PERIOD_S:
            reported = time.monotonic()
            print(
                f"{reported - start:.0f} s: {nemesis.count} faults, {clients.published()} publishes",
                flush=True,
            )
    nemesis.heal()


def run_remote(service: Service, options: Options) -> None:
    """The cluster must be new. Of all the machines that record, exactly one has publishers."""
    clients = Clients(service, options)
    with contextlib.suppress(GaveUpError):
        if options.publishers == 0:
            eventually(lambda: service.ask("lookup", "tiny=0").code == "ok")
            with clients.reading():
                WIND_UP.wait(options.duration_s)
            return
        clients.publish_in_calm()
        with clients.reading():
            with clients.publishing(range(0)):
                WIND_UP.wait(options.duration_s)
            clients.conclude()
