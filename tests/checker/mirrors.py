"""An outside record of a mirror: two clusters and two followers are killed, paused and cut off under lookups.

    sheaf-faults enter python -m tests.checker.mirrors FOLDER [--rounds N --seed S]

A trainer notes the content of each version that the source confirms, and readers note what the copy answers.
Without --seed, each fault comes once, in a fixed order.
"""

import argparse
import contextlib
import itertools
import json
import random
import signal
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import sheaf
from tests.checker.service import PATIENCE_S, PROGRAMS, eventually
from tests.interfaces.cuts import cut
from tests.scenarios.support import Cluster, Tables, new_rows

IDS = range(200)
TABLES = ("geo", "user")
ROW_BYTES = 32
HOLD_S = 3  # of each fault: enough for several versions, and for some to retire
Content = tuple[bytes | None, ...]  # the row of each ID in each table


@dataclass(frozen=True)
class Read:
    reader: str
    version: int  # the copy's
    content: Content
    floor: int  # in the source's terms


def check(published: dict[int, Content], reads: list[Read]) -> list[str]:
    """`reads` is in each reader's order. Gives the broken promises."""
    broken = []
    served: dict[int, Content] = {}
    floors: dict[int, int] = {}
    last: dict[str, int] = {}
    for read in reads:
        if served.setdefault(read.version, read.content) != read.content:
            broken.append(f"version {read.version} of the copy had two contents")
        if read.version < last.get(read.reader, 0):
            broken.append(f"{read.reader} went back to version {read.version}")
        last[read.reader] = read.version
        floors[read.version] = max(floors.get(read.version, 0), read.floor)
    # A rollback repeats a content, so each version takes the earliest of the source's that it can be.
    reached = 0
    for version, content in sorted(served.items()):
        numbers = [number for number, each in sorted(published.items()) if each == content]
        later = [number for number in numbers if number > reached]
        allowed = [number for number in later if number >= floors[version]]
        if allowed:
            reached = allowed[0]
        else:
            cause = (
                "below a floor" if later else "out of order" if numbers else "one that the source never had"
            )
            broken.append(f"the content of version {version} of the copy is {cause}")
    return broken


class Trainer:
    """Publishes every kind of version, and repeats each with its key until it knows the outcome."""

    def __init__(self, source: Cluster, draw: random.Random) -> None:
        self.source, self.draw = source, draw
        self.history: dict[int, Tables] = {}
        self.newest = 0
        self.erased: set[int] = set()
        self.keys = itertools.count()
        self.rebuild()

    def contents(self) -> dict[int, Content]:
        return {
            number: tuple(tables[name].get(row_id) for name in TABLES for row_id in IDS)
            for number, tables in self.history.items()
        }

    def make(self, tables: Tables, command: str, *words: object) -> None:
        if command != "erase":
            words = ("--key", f"k{next(self.keys)}", "--base", self.newest, *words)
        tries = 1
        give_up = time.monotonic() + PATIENCE_S
        while (reply := self.source.ask(command, *words)).code != "ok":
            assert time.monotonic() < give_up, reply
            tries += 1
            time.sleep(0.1)
        number = int(reply.json()["version"])
        kept = {key: row for key, row in tables["user"].items() if key not in self.erased}
        # An erasure has no key, so each try may have made a version.
        for each in range(max(number - tries, self.newest) + 1, number) if command == "erase" else ():
            self.history[each] = tables | {"user": kept}
        self.history[number] = tables | {"user": kept}
        self.newest = number

    def rebuild(self) -> None:
        tables = {name: new_rows(self.draw.sample(IDS, 180), ROW_BYTES) for name in TABLES}
        self.make(tables, "publish", self.source.folder(tables))

    def delta(self) -> None:
        ids = self.draw.sample(IDS, 12)
        patch = {name: new_rows(ids[2:], ROW_BYTES) for name in TABLES}
        tables = {
            name: {key: row for key, row in (rows | patch[name]).items() if key not in ids[:2]}
            for name, rows in self.history[self.newest].items()
        }
        self.make(tables, "publish", "--delta", self.source.folder(patch, dict.fromkeys(TABLES, ids[:2])))

    def rollback(self) -> None:
        self.delta()
        target = sorted(self.history)[-2]
        self.make(self.history[target], "rollback", "--to", target)

    def erase(self) -> None:
        row_id = self.draw.choice(IDS[:50])
        self.erased.add(row_id)
        self.make(self.history[self.newest], "erase", f"user={row_id}")

    def run(self, stop: threading.Event) -> None:
        steps = itertools.cycle([self.delta, self.delta, self.rollback, self.erase, self.delta, self.rebuild])
        while not stop.wait(0.2):
            next(steps)()


def read_on(
    copy: Cluster, name: str, floor: Callable[[], str], stop: threading.Event
) -> tuple[list[Read], int]:
    """Gives its answers, and how many lookups failed."""
    reads, failures = [], 0
    with sheaf.Client(copy.path, direct=name == "direct", connect_timeout_ms=60_000) as client:
        while not stop.wait(0.02):
            asked = floor()
            client.require_source(asked)
            # A floor that rose all the time would never be met.
            while not stop.is_set():
                try:
                    answer = client.lookup(dict.fromkeys(TABLES, IDS), deadline_ms=1000)
                except sheaf.SheafError:
                    failures += 1
                    time.sleep(0.02)
                    continue
                content = tuple(
                    row.tobytes() if found else None
                    for table in TABLES
                    for row, found in zip(answer[table], answer.found(table), strict=True)
                )
                reads.append(Read(name, answer.version, content, int(asked.rpartition(":")[2])))
                break
    return reads, failures


class World:
    def __init__(self, folder: Path, stack: contextlib.ExitStack) -> None:
        self.source, self.copy = Cluster(folder / "east"), Cluster(folder / "west")
        for cluster, shards in ((self.source, 2), (self.copy, 1)):
            cluster.path.parent.mkdir(parents=True)
            stack.callback(cluster.remove)
            cluster.up("--shards", shards, "--routers", 1, "--router-threads", 1)
        self.source.configure({"controller": "retire_after_s = 1"})
        self.log = stack.enter_context((folder / "mirrors.log").open("w"))
        self.mirrors: list[subprocess.Popen[bytes]] = []
        stack.callback(self.kill_mirrors)

    def start_mirrors(self) -> None:
        command = [
            PROGRAMS / "sheaf",
            "mirror",
            "--cluster",
            self.source.path,
            "--to",
            self.copy.path,
            "--follow",
        ]
        while len(self.mirrors) < 2:
            self.mirrors.append(subprocess.Popen(list(map(str, command)), stdout=self.log, stderr=self.log))

    def kill_mirrors(self, count: int = 2) -> None:
        for _ in range(min(count, len(self.mirrors))):
            mirror = self.mirrors.pop(0)
            mirror.kill()
            mirror.wait()

    def copied(self) -> int:
        reply = self.copy.ask("versions")
        return (
            max((each["source"]["version"] for each in reply.json()), default=0) if reply.code == "ok" else 0
        )

    @contextlib.contextmanager
    def fault(self, verb: str, victim: str, draw: random.Random) -> Iterator[None]:
        """The victim is "mirror", "mirrors", or a cluster and one of "all", "control" and "nodes"."""
        side, _, part = victim.partition(" ")
        followers = {mirror.pid for mirror in self.mirrors}
        if not part:
            victims = self.mirrors[: 1 if side == "mirror" else 2]
            with contextlib.ExitStack() as heal:
                if verb == "kill":
                    self.kill_mirrors(len(victims))
                    heal.callback(self.start_mirrors)
                for mirror in victims if verb == "pause" else ():
                    mirror.send_signal(signal.SIGSTOP)
                    heal.callback(mirror.send_signal, signal.SIGCONT)
                yield
            return
        cluster = self.source if side == "source" else self.copy
        processes = cluster.processes()
        names = {
            "all": list(processes),
            "control": cluster.names("controller"),
            "nodes": draw.sample(cluster.names("shard"), 2),
        }[part]
        if verb == "kill":
            cluster.kill(*names)
            yield
            cluster.up()
        elif verb == "pause":
            cluster.signal(signal.SIGSTOP, *names)
            try:
                yield
            finally:
                cluster.signal(signal.SIGCONT, *names)
        else:
            pids = {processes[name]["pid"] for name in names}
            with cut(followers, pids, both_ways=True):
                yield


CLUSTERS = [f"{side} {part}" for side in ("source", "copy") for part in ("all", "control", "nodes")]
EVERY_FAULT = [
    *itertools.product(("kill", "pause"), ("mirror", "mirrors")),
    *itertools.product(("kill", "pause", "cut"), CLUSTERS),
]
EACH_KIND = [
    *itertools.product(("kill", "pause"), ("mirrors",)),
    *itertools.product(("kill", "pause", "cut"), ("source all", "copy all")),
]


def run(folder: Path, rounds: int, seed: int | None) -> dict[str, object]:
    draw = random.Random(seed or 0)
    faults = EACH_KIND if seed is None else draw.choices(EVERY_FAULT, k=rounds)
    stop = threading.Event()
    with contextlib.ExitStack() as stack:
        world = World(folder, stack)
        trainer = Trainer(world.source, random.Random(seed or 0))
        name = world.source.status()["cluster"].partition("/")[0]
        world.start_mirrors()
        pool = stack.enter_context(ThreadPoolExecutor())
        stack.callback(stop.set)
        training = pool.submit(trainer.run, stop)
        floors = {"direct": lambda: f"{name}:0", "auto": lambda: f"{name}:0"}
        floors["failing over"] = lambda: f"{name}:{trainer.newest}"
        readers = [pool.submit(read_on, world.copy, reader, floor, stop) for reader, floor in floors.items()]

        def ended() -> bool:
            return training.done() or any(mirror.poll() is not None for mirror in world.mirrors)

        def catch_up() -> None:
            goal = trainer.newest + 1
            assert eventually(lambda: ended() or world.copied() >= goal), f"the copy did not reach {goal}"
            assert not ended(), training.exception() if training.done() else "a mirror has exited"

        catch_up()
        for verb, victim in faults:
            print(verb, victim, file=world.log, flush=True)
            # Now and then one outlasts the time for which the source keeps a silent mirror's base.
            hold_s = HOLD_S if seed is None else draw.choices([draw.uniform(0, 6), 35], [15, 1])[0]
            with world.fault(verb, victim, draw):
                time.sleep(hold_s)
            if seed is None or draw.random() < 0.5:
                catch_up()
        catch_up()
        stop.set()
        training.result()
        assert eventually(lambda: world.copied() == trainer.newest)
        newest = max(each["version"] for each in world.copy.ask("versions").json())
        world.copy.assert_serves(newest, trainer.history[trainer.newest], "--min-version", newest)
        results = [reader.result() for reader in readers]
    reads = [read for answers, _ in results for read in answers]
    return {
        "faults": len(faults),
        "published": len(trainer.history),
        "seen": len({read.version for read in reads}),
        "answers": Counter(read.reader for read in reads),
        "failed": dict(zip(floors, (failures for _, failures in results), strict=True)),
        "broken": check(trainer.contents(), reads),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--rounds", type=int, default=100)
    parser.add_argument("--seed", type=int)
    print(json.dumps(run(**vars(parser.parse_args()))))
