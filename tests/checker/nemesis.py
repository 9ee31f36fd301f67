"""Applies faults to a local cluster, in rounds: a few at once, held for a while, then all lifted.

It may take anything down, but it never destroys what promise 3 needs. Between two moments of full health, a
shard loses at most one disk, or two if its third replica and all other disks are left alone.
"""

import itertools
import random
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from tests.checker.machines import Machines
from tests.checker.publishers import Publisher
from tests.checker.readers import Observer, Readers
from tests.checker.record import PATHS, EventLog, way_of
from tests.checker.service import PATIENCE_S, PROGRAMS, LocalCluster, eventually, is_healthy, seats_of

FAULTS_A_ROUND = (2, 6)
HOLD_S = (0.2, 2.5)
LONG_HOLD_S = 10.0  # past every lease, and past the time after which a spare takes a seat
LONG_HOLD_SHARE = 0.04
HEAL_SHARE = 0.75
ANSWERS_AWAITED = 3
AMBUSH_S = 2.0
SLOWNESS_MS = 20
HOUR_S = 3600
# The first and the last put a server outside the time in which certificates are valid.
SKEWS_S = (-48 * HOUR_S, -HOUR_S, -90, -2, 2, 90, HOUR_S, 100_000 * HOUR_S)
FREE_BYTES = (0, 0, 20_000, 1_000_000)


class GaveUpError(Exception):
    """The run cannot go on. The cause is in the record."""


class Network:
    """sheaf-faults, which needs the namespace of `sheaf-faults enter`."""

    def __init__(self) -> None:
        # While a fault is in force every packet passes through it, so it must not wait for a processor.
        command = ["nice", "-n", "-15", str(PROGRAMS / "sheaf-faults"), "serve"]
        self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def order(self, *words: object) -> None:
        assert self._process.stdin
        assert self._process.stdout
        print(*words, file=self._process.stdin, flush=True)
        if (answer := self._process.stdout.readline().strip()) != "ok":
            raise RuntimeError(f"sheaf-faults answered {words} with '{answer}'")

    def close(self) -> None:
        self._process.communicate()


def damage_file(path: Path, draw: random.Random) -> str:
    content = bytearray(path.read_bytes())
    how = draw.choice(("flip", "flip", "zero", "truncate", "remove")) if content else "remove"
    if how == "remove":
        path.unlink()
        return f"removed {path.name}"
    at = draw.choice(
        (draw.randrange(len(content)), min(draw.randrange(64), len(content) - 1), len(content) - 1)
    )
    if how == "flip":
        content[at] ^= 1 << draw.randrange(8)
    elif how == "zero":
        content[at : at + 4096] = bytes(len(content[at : at + 4096]))
    else:
        del content[at:]
    path.write_bytes(content)
    return f"{how} at byte {at} of {path.name}"


class Nemesis:
    def __init__(
        self,
        cluster: LocalCluster,
        readers: Readers,
        observer: Observer,
        confirmed: threading.Event,
        log: EventLog,
        network: Network | None,
        machines: Machines | None,
        rescuer: Publisher,
        seed: int,
        stall_s: float,
    ) -> None:
        self.cluster = cluster
        self.readers = readers
        self.observer = observer
        self._confirmed = confirmed
        self._log = log
        self._network = network
        self._machines = machines
        self._rescuer = rescuer
        self._random = random.Random(f"nemesis {seed}")
        self._stall_s = stall_s
        self._nodes = cluster.names("shard")
        self._routers = cluster.names("router")
        self._controllers = cluster.names("controller")
        self._etcd = cluster.names("etcd")
        self._servers = self._nodes + self._routers + self._controllers + self._etcd
        self.count = 0
        self.counts_on_three_copies = True  # A publish that asks for two may be lost with two disks.

        # Since the cluster was last seen in full health.
        self._status: dict[str, Any] = {}
        self._touched: set[str] = set()
        self._lost_disks: set[str] = set()
        self._spared: set[str] = set()  # the only sure holders of their shards
        # In this round.
        self._first_of_round = 0
        self._down: set[str] = set()
        self._paused: set[str] = set()

    def heal(self) -> dict[str, Any]:
        """Waits for full health, and returns the status that showed it."""

        def healthy() -> bool:
            self._check_alive()
            self._status = self.observer.status() or {"leader": None}
            return is_healthy(self._status)

        start = time.time()
        if not eventually(healthy):
            rule = "durable" if self._status.get("unavailable") else "heals"
            self._give_up(rule, f"not healthy {PATIENCE_S} s after the last fault ended: {self._status}")
        self._log.add("healed", start=start)
        self._touched, self._lost_disks, self._spared = set(), set(), set()
        return self._status

    def round(self) -> bool:
        """Returns whether it ended in full health."""
        draw = self._random
        menu = self._menu()
        for fault in draw.choices(list(menu), list(menu.values()), k=draw.randint(*FAULTS_A_ROUND)):
            fault()
            time.sleep(draw.uniform(0, 0.2))
        held_until = time.monotonic() + (
            LONG_HOLD_S if draw.random() < LONG_HOLD_SHARE else draw.uniform(*HOLD_S)
        )
        self._await_answers()
        time.sleep(max(0.0, held_until - time.monotonic()))
        self.lift()
        if self._lost_disks or draw.random() < HEAL_SHARE:
            self.heal()
        return not self._touched

    def _menu(self) -> dict[Callable[[], None], float]:
        menu: dict[Callable[[], None], float] = {
            self._kill: 10,
            self._pause: 10,
            self._bounce: 6,
            self._stop_gently: 2,
            self._pause_reader: 2,
            self._strike_leader: 3,
            self._spoil_disk: 10,
            self._spoil_two_disks: 2 * self.counts_on_three_copies,
            self._leave_one_replica: 3,
            self._stop_control_plane: 1,
            self._read_from_last_replicas: 3,
            self._crash_everything: 1.5,
            self._lose_etcd_member: 0.7,
            self._lose_catalog: 1,
            self._drain: 1.5,
        }
        if self._network:
            menu |= {self._isolate: 6, self._cut_one_way: 8, self._degrade: 4, self._split: 2}
            menu |= {self._slow_every_node: 1, self._leave_one_way: 4}
        if self._machines:
            menu |= {self._skew_clock: 12, self._skew_every_clock: 4}
            menu |= {self._fill_disk: 12, self._fill_every_disk: 12}
        return menu

    def _give_up(self, rule: str, text: str) -> None:
        self._log.add("trouble", rule=rule, text=text)
        raise GaveUpError

    def _check_alive(self) -> None:
        for name, process in self.cluster.processes().items():
            if process["pid"] is None and name not in self._down:
                text = f"{name} exited by itself. Its log ends:\n{self.cluster.log_tail(name)}"
                self._log.add("trouble", rule="alive", text=text)
                self.start(name)

    def _seats(self) -> list[list[str]]:
        return seats_of(self._status)

    def _await_answers(self) -> None:
        """If reads are owed, holds the faults until they succeed, or until the record shows a stall."""
        if any(self._touched.issuperset(group) for group in (*self._seats(), self._routers)):
            return
        awaited = {
            slot: count + ANSWERS_AWAITED
            for slot, (name, count) in enumerate(
                zip(self.readers.processes, self.readers.answered(), strict=True)
            )
            if name not in self._paused
        }
        eventually(
            lambda: all(self.readers.answered()[slot] >= count for slot, count in awaited.items()),
            1.5 * self._stall_s,
        )

    def lift(self) -> None:
        """Ends every fault, and starts what is down."""
        if self._network:
            self._network.order("clear")
        if self._machines:
            self._machines.mend()
        self._check_alive()
        for name in self._paused & set(self.readers.processes):
            self.readers.processes[name].send_signal(signal.SIGCONT)
        self.cluster.signal(signal.SIGCONT, *(self._paused & set(self._servers)))
        self._paused.clear()
        self.start(*self._down)
        self._log.add("lifted", faults=list(range(self._first_of_round, self.count)))
        self._first_of_round = self.count

    def note(self, kind: str, *targets: str) -> None:
        """Called before the fault is applied."""
        self._log.add("fault", id=self.count, kind=kind, targets=targets)
        self._touched.update(targets)
        self.count += 1

    def start(self, *names: str) -> None:
        if names and (reply := self.cluster.manage("start", *names)).code != "ok":
            self._give_up("alive", f"{names} did not start: {reply.err}")
        self._down.difference_update(names)

    def crash(self, kind: str, *names: str) -> None:
        self.note(kind, *names)
        self._check_alive()
        self._down.update(names)
        self.cluster.kill(*names)

    def _pids(self) -> dict[str, int]:
        servers = {
            name: process["pid"] for name, process in self.cluster.processes().items() if process["pid"]
        }
        return servers | {name: process.pid for name, process in self.readers.processes.items()}

    def _victim(self) -> str:
        """A server, which may be down already. Mostly one whose loss leaves reads owed."""
        for attempt in itertools.count():
            (group,) = self._random.choices(
                (self._nodes, self._routers, self._controllers, self._etcd), (6, 2, 2, 1)
            )
            name = self._random.choice(group)
            last = any(set(peers) - self._touched == {name} for peers in (*self._seats(), self._routers))
            if name not in self._spared and (not last or attempt > 3 or self._random.random() < 0.2):
                break
        return name

    def _ambush(self) -> None:
        """Mostly waits until a publisher has just been told of success."""
        self._confirmed.clear()
        if self._random.random() < 0.7:
            self._confirmed.wait(AMBUSH_S)

    # Faults of processes.

    def _kill(self) -> None:
        self.crash("kill", self._victim())

    def _stop_gently(self) -> None:
        if (name := self._victim()) not in self._etcd:
            self.note("terminate", name)
            self._down.add(name)
            self.cluster.manage("stop", name).json()

    def _bounce(self) -> None:
        if (name := self._victim()) not in self._etcd:
            self.crash("restart", name)
            self.start(name)

    def _pause(self, name: str | None = None) -> None:
        name = name or self._victim()
        self.note("pause", name)
        self._paused.add(name)
        self.cluster.signal(signal.SIGSTOP, name)

    def _pause_reader(self) -> None:
        name = self._random.choice(list(self.readers.processes))
        self.note("pause", name)
        self._paused.add(name)
        self.readers.processes[name].send_signal(signal.SIGSTOP)

    def _strike_leader(self) -> None:
        leader = self._status["leader"]
        how = self._random.choice(("kill", "pause", "isolate" if self._network else "pause"))
        if how == "kill":
            self.crash("kill", leader)
        else:
            (self._pause if how == "pause" else self._isolate)(leader)

    def _leave_one_replica(self) -> None:
        victims = []
        for seats in self._seats():
            best = max(seats, key=lambda name: (name not in self._touched, self._random.random()))
            victims += [name for name in seats if name != best and name not in self._spared]
        self._ambush()
        self.crash("kill two replicas of every shard", *victims)

    def _stop_control_plane(self) -> None:
        self.crash("kill the control plane", *self._controllers, *self._etcd)

    def _read_from_last_replicas(self) -> None:
        """New clients read all that is retained from one replica of each shard, with no control plane."""
        if self._touched:
            return
        self._leave_one_replica()
        self._stop_control_plane()
        for version in self._status["retained"]:
            self.readers.audit(version, self._random.choice(PATHS), last_replicas=True)

    def _crash_everything(self) -> None:
        if not self._spared:
            self._ambush()
            self.crash("kill everything", *self._servers)

    def _drain(self) -> None:
        spares = [node["name"] for node in self._status["nodes"] if node["shard"] is None]
        if self._touched or not spares:
            return
        for node in self._status["nodes"]:
            if node["state"] == "drained":
                self.cluster.ask("undrain", node["name"])
        name = self._random.choice(self._random.choice(self._seats()))
        self.note("drain")
        if self.cluster.ask("drain", "--no-wait", name).code == "ok":
            self._touched.add(name)

    # Faults of disks.

    def _fill_disk(self) -> None:
        assert self._machines
        if (name := self._victim()) in self._nodes:
            self.note("full disk", name)
            self._machines.fill_disk(name, self._random.choice(FREE_BYTES))

    def _fill_every_disk(self) -> None:
        """It excuses no node. A rollback and a drop must work all the same."""
        assert self._machines
        if self._touched or self._first_of_round != self.count:
            return
        self.note("fill every disk")
        for name in self._nodes:
            self._machines.fill_disk(name, 0)
        for way_out in (self._rescuer.roll_back, self._rescuer.drop_passing_table):
            if not eventually(way_out, self._stall_s):
                self._log.add(
                    "trouble", rule="way-out", text=f"on full disks, {way_out.__name__} kept failing"
                )
        self.lift()
        self.heal()

    def _spoil(self, name: str) -> None:
        if self._machines:
            self._machines.free_disk(name)
        how = self._random.choice(("wipe", "old disk", "damage", "damage"))
        if how == "old disk" and not self.cluster.has_backup(name):
            self.crash("kill", name)
            self.cluster.back_up(name)
            return
        self.crash(how, name)
        self._lost_disks.add(name)
        if how == "wipe":
            self.cluster.back_up(name)
            self.cluster.wipe(name)
        elif how == "old disk":
            self.cluster.restore(name)
        else:
            files = sorted(path for path in self.cluster.data(name).rglob("*") if path.is_file())
            chosen = self._random.sample(files, min(len(files), self._random.randint(1, 3)))
            self._log.add("damage", node=name, what=[damage_file(path, self._random) for path in chosen])
        if self._random.random() < 0.5:
            self.start(name)

    def _spoil_disk(self) -> None:
        # Seats move and copies are parked, so once the cluster is disturbed any node may hold any shard.
        if not self._lost_disks.intersection(self._nodes):
            self._spoil(self._random.choice(self._nodes))

    def _spoil_two_disks(self) -> None:
        seats = self._random.choice(self._seats())
        survivors = [name for name in seats if name not in self._touched]
        if survivors and not self._lost_disks and self._first_of_round == self.count:
            self._spared.add(self._random.choice(survivors))
            for name in sorted(set(seats) - self._spared):
                self._spoil(name)

    def _lose_etcd_member(self) -> None:
        if not self._lost_disks.intersection(self._etcd):
            name = self._random.choice(self._etcd)
            self.crash("wipe", name)
            self._lost_disks.add(name)
            self.cluster.wipe(name)

    def _lose_catalog(self) -> None:
        if self._lost_disks.intersection(self._etcd):
            return
        self._ambush()
        restore = self.cluster.has_backup(self._etcd[0]) and self._random.random() < 0.6
        self.crash("roll etcd back" if restore else "wipe etcd", *self._etcd)
        self._lost_disks.update(self._etcd)
        for name in self._etcd:
            if restore:
                self.cluster.restore(name)
            else:
                self.cluster.back_up(name)
                self.cluster.wipe(name)
        if self._random.random() < 0.5:
            self.start(*self._etcd)

    # Faults of clocks. Each jumps there, and back when it is lifted.

    def _skew_clock(self) -> None:
        assert self._machines
        name = self._status["leader"] if self._random.random() < 0.3 else self._victim()
        if name in self._machines.clocks():
            seconds = self._random.choice(SKEWS_S)
            self.note(f"wrong clock: {seconds} s,", name)
            self._machines.skew_clock(name, seconds)

    def _skew_every_clock(self) -> None:
        """It excuses no node and no router. A leader may make way."""
        assert self._machines
        self.note("skew every clock", *self._controllers)
        for name in self._machines.clocks():
            self._machines.skew_clock(name, self._random.randint(-HOUR_S, HOUR_S))

    # Faults of the network. A cut between a reader and a server counts against the server alone.

    def _cut(self, kind: str, targets: list[str], rules: list[tuple[str, str, str, int]]) -> None:
        """Each rule is a verb, a sender, a receiver and an amount."""
        assert self._network
        pids: dict[str, object] = {**self._pids(), "any": "any"}
        if rules := [rule for rule in rules if rule[1] in pids and rule[2] in pids]:
            self.note(kind, *targets)
            for verb, sender, receiver, amount in rules:
                self._network.order(verb, "round", pids[sender], pids[receiver], amount)

    def _isolate(self, name: str | None = None) -> None:
        name = name or self._victim()
        self._cut("isolate", [name], [("drop", name, "any", 100), ("drop", "any", name, 100)])

    def _cut_one_way(self) -> None:
        name = self._victim()
        others = self._random.choice(
            (["any"], self._controllers, self._routers, list(self.readers.processes), self._nodes)
        )
        pairs = [(name, other) for other in others if other != name and other not in self._spared]
        if self._random.random() < 0.5:
            pairs = [(receiver, sender) for sender, receiver in pairs]
        rules = [("drop", *pair, 100) for pair in pairs]
        self._cut(f"cut one way: {pairs[:1]} and the like,", [name], rules)

    def _degrade(self) -> None:
        name = self._victim()
        verb, amount = self._random.choice((("drop", 10), ("drop", 40), ("delay", 30), ("delay", 700)))
        self._cut(f"{verb}: {amount}", [name], [(verb, name, "any", amount)])

    def _leave_one_way(self) -> None:
        """A reader on `auto` loses all nodes or all routers. It excuses none: the other way must do."""
        readers = [name for name in self.readers.processes if name.endswith("-auto")]
        to, servers = self._random.choice((("nodes", self._nodes), ("routers", self._routers)))
        if readers and not any(way_of(name, "") in touched for name in readers for touched in self._touched):
            name = self._random.choice(readers)
            rules = [("drop", name, server, 100) for server in servers]
            self._cut(f"cut a reader off from all {to}", [way_of(name, to)], rules)

    def _slow_every_node(self) -> None:
        """It excuses no node, so lookups stay owed while hedges cannot help."""
        self._cut("slow every node", [], [("delay", name, "any", SLOWNESS_MS) for name in self._nodes])

    def delay_answers(self, nodes: list[str], milliseconds: int) -> None:
        """The leader and the publishers still hear them at once."""
        pairs = itertools.product(nodes, (*self.readers.processes, *self._routers))
        self._cut("delay answers", nodes, [("delay", *pair, milliseconds) for pair in pairs])

    def _split(self) -> None:
        """Cuts a minority of the servers off from the others, while clients reach both sides."""
        minority = {self._status["leader"], *(self._victim() for _ in range(2))}
        pairs = list(itertools.product(sorted(minority), sorted(set(self._servers) - minority)))
        self._cut("split", sorted(minority), [("drop", *pair, 100) for pair in pairs])
