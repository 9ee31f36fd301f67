"""Records that are made by hand, to show what each rule forbids and allows. Times are seconds from 0."""

import dataclasses
from pathlib import Path
from typing import Any

import numpy as np

from tests.checker.availability import Limits
from tests.checker.check import check
from tests.checker.publishers import Operation
from tests.checker.record import READ, Code, EventLog, Flag, Style
from tests.checker.verdict import Verdict
from tests.checker.workload import TABLES, Change, fingerprints, requests

NODES = ("shard-0-0", "shard-0-1", "shard-0-2")
TABLE = "tiny"
REQUEST = list(TABLES).index(TABLE)
END_S = 100


def rows(salt: int) -> list[Change]:
    return [Change(TABLE, "replace", (3, "int8"), salt)]


class Sketch:
    """One shard and one router, with a healthy status each second. It begins with version 1, read at 2 s."""

    def __init__(self, folder: Path, model: str = "default") -> None:
        self._folder = folder
        self._model = model
        self.log = EventLog(folder, "sketch")
        self._made: dict[int, tuple[float, Operation]] = {}
        self._retired: dict[int, float] = {}
        self._lost: dict[int, float] = {}
        self._faults = 0
        self.seconds_without_status = range(0)
        self.publish(1, at=1)
        self.read(1, at=2)

    def publish(self, number: int | None, at: float, code: str = "ok", **fields: Any) -> str:
        """It takes the half second before `at`. By default it has new rows. Returns its key."""
        usual: dict[str, Any] = {
            "model": self._model,
            "changes": rows(number or 0) if "kind" not in fields else [],
        }
        operation = Operation(f"key-{at}", **usual | fields)
        self.log.add("operation", time=at - 0.5, operation=dataclasses.asdict(operation))
        self.log.add(
            "attempt", time=at, key=operation.key, start=at - 0.5, code=code, version=number, message=""
        )
        if number:
            self._made[number] = (at, operation)
        return operation.key

    def retire(self, number: int, at: float) -> None:
        self._retired[number] = at

    def restore(self, to: float, at: float) -> None:
        self.log.add("restore", time=at, to=to)
        self._lost |= {number: at for number, (time, _) in self._made.items() if time > to}

    def command(self, action: str, version: int | None, at: float, code: str = "ok") -> None:
        self.log.add("retention", time=at, action=action, version=version, start=at - 0.1, code=code)

    def show(self, number: int, at: float, **fields: object) -> None:
        """In a listing."""
        operation = self._made[number][1]
        shown = {
            "version": number,
            "label": operation.key,
            "held": operation.hold,
            "meta": {},
            "wide_shards": 0,
        }
        self.log.add("listing", time=at, versions=[shown | fields])

    def fault(self, start: float, end: float, *targets: str, kind: str = "any") -> None:
        self._faults += 1
        self.log.add("fault", time=start, id=self._faults, kind=kind, targets=targets)
        self.log.add("lifted", time=end, faults=[self._faults])

    def read(
        self,
        version: int,
        at: float,
        reader: str = "direct",
        model: str | None = None,
        took: float = 0.01,
        partial: bool = False,
        code: Code = Code.OK,
        style: Style = Style.PATIENT,
        lacking: slice = slice(1),
        marked: bool = False,
        message: bytes = b"",
    ) -> None:
        """Of the whole table, with 3 s. Its rows are those that `publish` gives that number by default."""
        name, (change,) = f"sketch-reader-{reader}", rows(version)
        ((_, places),) = requests()[REQUEST]
        statuses = np.where(np.isin(places, change.upserts()), 0, 1).astype(np.uint8)
        if partial:
            statuses[lacking] = 2
        hashes = fingerprints(change.rows(places) * (statuses == 0)[:, None])
        detail = message or np.array([3, 3], "<u4").tobytes() + hashes.tobytes() + statuses.tobytes()
        self.log.add("reader", time=0, name=name, model=model or self._model)
        with (self._folder / f"{name}.details").open("ab") as details:
            flags = (Flag.ALLOWED_PARTIAL if partial else Flag.SAID_COMPLETE) | marked * Flag.IN_DOUBT
            read = (
                at * 1e9,
                (at + took) * 1e9,
                details.tell(),
                version if style == Style.SNAPSHOT else 0,
                version,
                0,
                0,
                3e6,
                0,
                REQUEST,
                code,
                style,
                flags,
            )
            details.write(len(detail).to_bytes(4, "little") + detail)
        with (self._folder / f"{name}.reads").open("ab") as reads:
            reads.write(np.array([read], READ).tobytes())

    def status(self, at: float) -> dict[str, Any]:
        made = {
            number: operation
            for number, (time, operation) in self._made.items()
            if time < at < self._lost.get(number, END_S)
        }
        current = {operation.model: number for number, operation in made.items() if not operation.hold}
        return {
            "leader": "controller-0",
            "version": current.get("default", 0),
            "models": [{"name": name, "version": number} for name, number in current.items()],
            "retained": [number for number in made if at < self._retired.get(number, END_S)],
            "nodes": [{"name": name, "shard": 0, "state": "up"} for name in NODES],
            "routers": [{"name": "router-0", "state": "up"}],
            "under_replicated": 0,
            "unavailable": 0,
            "awaited": [],
            "other_histories": [],
        }

    def judge(self, stall_s: float = END_S, busy: bool = True) -> Verdict:
        for at in np.arange(1.2, END_S):
            if int(at) not in self.seconds_without_status:
                self.log.add("status", time=at + 0.01, start=at, status=self.status(at))
        return check([self._folder], Limits(stall_s, busy=busy))

    def broken(self) -> set[str]:
        return set(self.judge().broken)
