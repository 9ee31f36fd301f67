"""The record of a run: a folder of files that are only appended to. Folders from many machines add up.

NAME.events              one JSON object a line: publishes, status replies, faults, audits and troubles
NAME.reads, NAME.details what one reader asked and got; see read_log.h

Times are Unix seconds in events, and nanoseconds in reads.
"""

import enum
import json
import threading
import time
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

FORMAT = 6
PATHS = ("routers", "direct", "auto")  # a reader's name ends with its own
GRPC = "grpc"  # or with this
Event = dict[str, Any]

READ = np.dtype(
    [
        *[(name, "<i8") for name in ("start_ns", "end_ns", "detail")],
        *[(name, "<u8") for name in ("wanted", "version")],
        *[(name, "<u4") for name in ("entered", "left", "deadline_us", "cached_ids")],
        ("request", "<u4"),
        ("code", "<u2"),
        ("style", "u1"),
        ("flags", "u1"),
    ]
)


class Style(enum.IntEnum):
    PATIENT = 0
    SNAPSHOT = 1
    HASTY = 2
    ASYNC = 3
    SWEEP = 4
    CONNECT = 5
    STALL = 6


class Flag(enum.IntEnum):
    ALLOWED_PARTIAL = 1
    SAID_COMPLETE = 2
    BUFFER_TOUCHED = 4
    NOT_CALLED_ONCE = 8
    IN_DOUBT = 16


class Code(enum.IntEnum):
    """All that include/sheaf/client.h lets a well-formed lookup end with."""

    OK = 0
    INVALID_ARGUMENT = 1  # only for another model's version
    UNKNOWN_TABLE = 2
    NOT_FOUND = 5  # only for a model that was dropped
    CANCELLED = 7
    DEADLINE_EXCEEDED = 20
    UNAVAILABLE = 21
    OVERLOADED = 22
    VERSION_UNAVAILABLE = 23


def way_of(reader: str, to: str) -> str:
    """What a fault touches if it only cuts a reader off from all "nodes", or all "routers"."""
    return f"{reader}/{to}"


def clock_text(unix_s: float) -> str:
    return time.strftime("%H:%M:%S", time.gmtime(unix_s)) + f"{unix_s % 1:.3f}"[1:]


class EventLog:
    """Thread-safe."""

    def __init__(self, folder: Path, name: str) -> None:
        self._path = folder / f"{name}.events"
        self._lock = threading.Lock()

    def add(self, kind: str, /, **fields: object) -> None:
        line = json.dumps({"event": kind, "format": FORMAT, "time": time.time(), **fields})
        with self._lock, self._path.open("a") as file:
            file.write(line + "\n")


@dataclass
class ReaderRecord:
    name: str
    reads: NDArray[np.void]
    details: memoryview
    stalls: NDArray[np.void]
    model: str

    @staticmethod
    def load(path: Path, model: str = "default") -> "ReaderRecord":
        reads = np.fromfile(path, READ, path.stat().st_size // READ.itemsize)
        details, stalled = (
            memoryview(path.with_suffix(".details").read_bytes()),
            reads["style"] == Style.STALL,
        )
        return ReaderRecord(path.stem, reads[~stalled], details, reads[stalled], model)

    @property
    def path(self) -> str:
        return self.name.rpartition("-")[2]

    def of_style(self, *styles: Style) -> NDArray[np.bool_]:
        return np.isin(self.reads["style"], styles)

    def flagged(self, flag: Flag) -> NDArray[np.bool_]:
        return np.asarray(self.reads["flags"] & int(flag) != 0)

    @property
    def succeeded(self) -> NDArray[np.bool_]:
        return np.asarray((self.reads["code"] == Code.OK) & (self.reads["style"] != Style.CONNECT))

    def detail(self, offset: int) -> memoryview:
        size = int.from_bytes(self.details[offset : offset + 4], "little")
        return self.details[offset + 4 : offset + 4 + size]

    def describe(self, read: np.void) -> str:
        outcome = f"version {read['version']}{'' if read['flags'] & int(Flag.SAID_COMPLETE) else ', in part'}"
        outcome += ", in doubt" if read["flags"] & int(Flag.IN_DOUBT) else ""
        if read["code"] != Code.OK:
            message = bytes(self.detail(int(read["detail"]))).decode(errors="replace")
            outcome = f"error {read['code']}, {message}"
        when, took_ms = clock_text(read["start_ns"] / 1e9), (read["end_ns"] - read["start_ns"]) / 1e6
        return (
            f"{self.name} at {when}, {Style(read['style']).name.lower()} request {read['request']} for "
            f"version {read['wanted']} within {read['deadline_us'] / 1e3:g} ms, got after {took_ms:.1f} ms "
            f"{outcome}"
        )


class Record:
    def __init__(self, folders: Sequence[Path]) -> None:
        def files(pattern: str) -> list[Path]:
            return [path for folder in folders for path in sorted(folder.rglob(pattern))]

        self.events: dict[str, list[Event]] = defaultdict(list)  # by kind, oldest first
        lines = [line for path in files("*.events") for line in path.read_text().splitlines()]
        for event in sorted(map(json.loads, lines), key=lambda event: event["time"]):
            if event["format"] != FORMAT:
                raise ValueError(f"the record has format {event['format']}, and this checker reads {FORMAT}")
            self.events[event["event"]].append(event)
        models = {event["name"]: event["model"] for event in self.events["reader"]}
        self.readers = [ReaderRecord.load(path, models[path.stem]) for path in files("*.reads")]

    def statuses(self) -> list[Event]:
        """Replies of a leader that knows its catalog to be the newest. Others say that they may be stale."""
        events = self.events["status"]
        return [event for event in events if event["status"]["leader"] and not event["status"]["awaited"]]
