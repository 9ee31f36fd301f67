"""What the faults left of the cluster at each moment, and so which lookups had to succeed.

A server is *sound* from a status that shows it up and complete until the next fault that touches it. A lookup
is *owed* if, all through it, every shard has a sound replica and, if it may only use or can only reach
routers, some router is sound. So is every lookup made during a live operation. On a machine that was declared
busy, none is owed in a *stall*, when a reader that nobody had paused found that the machine did not run it.
"""

import itertools
import math
from collections import defaultdict

import numpy as np
from numpy.typing import NDArray

from tests.checker.record import GRPC, ReaderRecord, Record, clock_text, way_of
from tests.checker.service import is_healthy

Times = NDArray[np.float64]
Mask = NDArray[np.bool_]
Span = tuple[float, float]

# A reader may take this long to notice that a server is back.
SETTLE_S = 2.0


def merged(spans: list[Span]) -> list[Span]:
    apart: list[Span] = []
    for start, end in sorted(spans):
        if apart and start <= apart[-1][1]:
            apart[-1] = (apart[-1][0], max(end, apart[-1][1]))
        else:
            apart.append((start, end))
    return apart


def inside(spans: list[Span], starts: Times, ends: Times) -> Mask:
    edges = np.array([(-math.inf, -math.inf), *merged(spans)])
    return np.asarray(ends <= edges[np.searchsorted(edges[:, 0], starts, "right") - 1, 1])


def overlaps(spans: list[Span], starts: Times, ends: Times) -> Mask:
    edges = np.array([(-math.inf, -math.inf), *merged(spans)])
    return np.asarray(starts <= edges[np.searchsorted(edges[:, 0], ends, "right") - 1, 1])


class Obligations:
    def __init__(self, record: Record, skew_s: float, busy: bool) -> None:
        self.skew_s = skew_s
        lifted = {fault: event["time"] for event in record.events["lifted"] for fault in event["faults"]}
        self.faults = [(event, lifted.get(event["id"], math.inf)) for event in record.events["fault"]]
        self._disturbed: dict[str, list[Span]] = defaultdict(list)
        for event, end in self.faults:
            for target in event["targets"]:
                self._disturbed[target].append((event["time"] - skew_s, end + skew_s))

        stalls: list[Span] = []
        for reader in record.readers:
            starts, ends = reader.stalls["start_ns"] / 1e9, reader.stalls["end_ns"] / 1e9
            unprovoked = self.undisturbed([reader.name], starts, ends)
            stalls += zip(starts[unprovoked], ends[unprovoked], strict=True)
        self.seen_stalls = merged(stalls)
        self.stalls = self.seen_stalls if busy else []  # those that are an excuse

        self._operations = [(event["start"], event["time"]) for event in record.events["operated"]]
        self._needed: dict[int, list[Span]] = defaultdict(list)  # by shard
        self._holders: dict[int, dict[str, list[Span]]] = defaultdict(lambda: defaultdict(list))
        self._routers: dict[str, list[Span]] = defaultdict(list)
        self._retained: dict[int, float] = {}  # the last time at which each version surely was
        statuses = record.statuses()
        for first, second in itertools.pairwise(statuses):
            seats = {node["name"]: node["shard"] for node in second["status"]["nodes"]}
            for node in first["status"]["nodes"]:
                if (
                    node["shard"] is not None
                    and node["state"] == "up"
                    and seats.get(node["name"]) == node["shard"]
                ):
                    self._holders[node["shard"]][node["name"]] += self._sound(node["name"], first, second)
            for router in first["status"]["routers"]:
                if router["state"] == "up":
                    self._routers[router["name"]] += self._sound(router["name"], first, second)
            for shard in {*seats.values(), *(node["shard"] for node in first["status"]["nodes"])} - {None}:
                self._needed[shard].append((first["start"], second["time"]))
        for event in statuses:
            self._retained |= dict.fromkeys(event["status"]["retained"], event["start"])
        self._watched = [(statuses[0]["time"], statuses[-1]["time"])] if statuses else []
        self._healthy = [
            (first["time"], second["time"])
            for first, second in itertools.pairwise(record.events["status"])
            if is_healthy(first["status"]) and is_healthy(second["status"])
        ]
        # A fault may begin and end between two statuses. Only the later one shows that its harm is over.
        answers = [event["time"] for event in record.events["status"]]
        self._unconfirmed = [
            (end, min((time for time in answers if time >= end), default=math.inf)) for _, end in self.faults
        ]
        times = np.array(answers)
        self._well = times[self.all_is_well(times, times)]

    def _sound(self, name: str, first: dict[str, float], second: dict[str, float]) -> list[Span]:
        ends = [start for start, end in self._disturbed[name] if end >= first["start"]]
        end = min([second["time"], *ends])
        return [(first["time"], end)] if end > first["time"] else []

    def retained_at(self, versions: NDArray[np.uint64], times: Times) -> Mask:
        return np.asarray(
            np.array([self._retained.get(int(number), 0) for number in versions]) > times + self.skew_s
        )

    def undisturbed(self, names: list[str], starts: Times, ends: Times) -> Mask:
        return ~overlaps([span for name in names for span in self._disturbed[name]], starts, ends)

    def calm(self, starts: Times, ends: Times) -> Mask:
        """With no fault in force, a version is owed whatever the status says: its last copy was spared."""
        return inside(self._watched, starts, ends) & self.undisturbed(list(self._disturbed), starts, ends)

    def all_is_well(self, starts: Times, ends: Times) -> Mask:
        """Between two statuses of full health, with no fault in force, no server may be in doubt."""
        around = starts - SETTLE_S - self.skew_s, ends + self.skew_s
        healthy = inside(self._healthy, *around) & ~overlaps(self._unconfirmed, starts, ends)
        return healthy & self.calm(*around) & ~self.stalled(starts, ends)

    def until_all_is_well(self, since: float) -> Span:
        """By its end, every server and reader has heard of all that was confirmed before."""
        later = self._well[self._well > since + SETTLE_S + self.skew_s]
        return since, float(later.min(initial=math.inf))

    def owed(self, reader: ReaderRecord, starts: Times, ends: Times) -> Mask:
        starts, ends = starts - SETTLE_S - self.skew_s, ends + self.skew_s

        def any_sound(servers: dict[str, list[Span]]) -> Mask:
            sound = [inside(spans, starts, ends) for spans in servers.values()]
            return np.asarray(np.any([np.zeros(len(starts), np.bool_), *sound], axis=0))

        owed = inside(self._watched, starts, ends) & self.undisturbed([reader.name], starts, ends)
        for shard, spans in self._needed.items():
            owed &= any_sound(self._holders[shard]) | ~overlaps(spans, starts, ends)
        reaches_nodes = self.undisturbed([way_of(reader.name, "nodes")], starts, ends)
        owed &= any_sound(self._routers) | (reaches_nodes & (reader.path not in ("routers", GRPC)))
        return owed | overlaps(self._operations, starts, ends)

    def stalled(self, starts: Times, ends: Times) -> Mask:
        return overlaps(self.stalls, starts - SETTLE_S - self.skew_s, ends + self.skew_s)

    def faults_at(self, start: float, end: float) -> str:
        faults = [event for event, lifted in self.faults if event["time"] <= end and lifted >= start]
        listed = [
            f"{event['kind']} {' '.join(event['targets'])} at {clock_text(event['time'])}" for event in faults
        ]
        return f"In force: {'; '.join(listed) or 'no fault'}"
