"""Promise 3: lookups must succeed whenever a node that holds each shard can be reached.

A server is *sound* from a status that shows it up and complete until the next fault that touches it. A lookup
is *owed* if, all through it, every shard has a sound replica and, if it may only use or can only reach
routers, some router is sound. So is every lookup made during a live operation.
"""

import itertools
import math
from collections import defaultdict
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from tests.checker.publishers import Operation
from tests.checker.record import Code, ReaderRecord, Record, Style, clock_text, way_of
from tests.checker.verdict import Verdict

Times = NDArray[np.float64]
Mask = NDArray[np.bool_]
Span = tuple[float, float]

# A reader may take this long to notice that a server is back.
SETTLE_S = 2.0
# And this long past its deadline to end a lookup, since it shares its processors with the whole cluster.
OVERRUN_S = 2.0


@dataclass(frozen=True)
class Limits:
    stall_s: float  # a reader that is owed answers must get one in this time
    strict: bool  # and no single owed lookup may fail; this needs a machine that is not overloaded
    skew_s: float = 0  # the most that the machines' clocks differ


def _merged(spans: list[Span]) -> list[Span]:
    merged: list[Span] = []
    for start, end in sorted(spans):
        if merged and start <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(end, merged[-1][1]))
        else:
            merged.append((start, end))
    return merged


def _inside(spans: list[Span], starts: Times, ends: Times) -> Mask:
    edges = np.array([(-math.inf, -math.inf), *_merged(spans)])
    return np.asarray(ends <= edges[np.searchsorted(edges[:, 0], starts, "right") - 1, 1])


def _overlaps(spans: list[Span], starts: Times, ends: Times) -> Mask:
    edges = np.array([(-math.inf, -math.inf), *_merged(spans)])
    return np.asarray(starts <= edges[np.searchsorted(edges[:, 0], ends, "right") - 1, 1])


class Obligations:
    def __init__(self, record: Record, skew_s: float) -> None:
        self._skew_s = skew_s
        lifted = {fault: event["time"] for event in record.events["lifted"] for fault in event["faults"]}
        self._faults = [(event, lifted.get(event["id"], math.inf)) for event in record.events["fault"]]
        self._disturbed: dict[str, list[Span]] = defaultdict(list)
        for event, end in self._faults:
            for target in event["targets"]:
                self._disturbed[target].append((event["time"] - skew_s, end + skew_s))

        self._operations = [(event["start"], event["time"]) for event in record.events["operated"]]
        self._needed: dict[int, list[Span]] = defaultdict(list)  # by shard
        self._holders: dict[int, dict[str, list[Span]]] = defaultdict(lambda: defaultdict(list))
        self._routers: dict[str, list[Span]] = defaultdict(list)
        self._retained: dict[int, float] = {}  # the last time at which each version surely was
        statuses = record.statuses()
        self._nodes = {node["name"] for event in statuses for node in event["status"]["nodes"]}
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

    def _sound(self, name: str, first: dict[str, float], second: dict[str, float]) -> list[Span]:
        ends = [start for start, end in self._disturbed[name] if end >= first["start"]]
        end = min([second["time"], *ends])
        return [(first["time"], end)] if end > first["time"] else []

    def retained_at(self, versions: NDArray[np.uint32], times: Times) -> Mask:
        return np.asarray(
            np.array([self._retained.get(int(number), 0) for number in versions]) > times + self._skew_s
        )

    def undisturbed(self, names: list[str], starts: Times, ends: Times) -> Mask:
        return ~_overlaps([span for name in names for span in self._disturbed[name]], starts, ends)

    def calm(self, starts: Times, ends: Times) -> Mask:
        """With no fault in force, a version is owed whatever the status says: its last copy was spared."""
        return _inside(self._watched, starts, ends) & self.undisturbed(list(self._disturbed), starts, ends)

    def routers(self) -> list[str]:
        return list(self._routers)

    def nodes(self) -> list[str]:
        return list(self._nodes)

    def routers_and_control_plane(self) -> list[str]:
        return [name for name in self._disturbed if name not in self._nodes and "-reader" not in name]

    def owed(self, reader: ReaderRecord, starts: Times, ends: Times) -> Mask:
        starts, ends = starts - SETTLE_S - self._skew_s, ends + self._skew_s

        def any_sound(servers: dict[str, list[Span]]) -> Mask:
            sound = [_inside(spans, starts, ends) for spans in servers.values()]
            return np.asarray(np.any([np.zeros(len(starts), np.bool_), *sound], axis=0))

        owed = _inside(self._watched, starts, ends) & self.undisturbed([reader.name], starts, ends)
        for shard, spans in self._needed.items():
            owed &= any_sound(self._holders[shard]) | ~_overlaps(spans, starts, ends)
        reaches_nodes = self.undisturbed([way_of(reader.name, "nodes")], starts, ends)
        owed &= any_sound(self._routers) | (reaches_nodes & (reader.path != "routers"))
        return owed | _overlaps(self._operations, starts, ends)

    def faults_at(self, start: float, end: float) -> str:
        faults = [event for event, lifted in self._faults if event["time"] <= end and lifted >= start]
        listed = [
            f"{event['kind']} {' '.join(event['targets'])} at {clock_text(event['time'])}" for event in faults
        ]
        return f"In force: {'; '.join(listed) or 'no fault'}"


def check_availability(record: Record, limits: Limits, verdict: Verdict) -> None:
    obligations = Obligations(record, limits.skew_s)
    for reader in record.readers:
        _check_reader(reader, obligations, limits, verdict)
    for audit in record.events["audit"]:
        verdict.figures["versions read in full"] += not audit["error"]
        if audit.get("last_replicas"):
            verdict.figures["versions read in full from the last replicas"] += not audit["error"]
        retained = obligations.retained_at(np.array([audit["version"]]), np.array([audit["time"]]))
        if audit["error"] and retained[0]:
            when = clock_text(audit["start"])
            verdict.violation(
                "durable", f"at {when} version {audit['version']} is unreadable: {audit['error']}"
            )
    _check_losses(record, obligations, limits, verdict)
    if limits.strict:
        _check_refusals(record, verdict)
        _check_freshness(record, obligations, limits, verdict)
        for reader in record.readers:
            _check_deadlines(reader, obligations, verdict)


def _check_reader(reader: ReaderRecord, obligations: Obligations, limits: Limits, verdict: Verdict) -> None:
    reads = reader.reads[reader.of_style(Style.PATIENT, Style.SNAPSHOT, Style.CONNECT)]
    starts, ends = reads["start_ns"] / 1e9, reads["end_ns"] / 1e9
    answered = np.isin(reads["code"], (Code.OK, Code.UNKNOWN_TABLE, Code.INVALID_ARGUMENT))
    owed = obligations.owed(reader, starts, ends)
    snapshots = reads["style"] == Style.SNAPSHOT
    # Readers guess at older versions, and some of those are retired or were never made.
    owed[snapshots] &= obligations.retained_at(reads["wanted"][snapshots], ends[snapshots])
    verdict.figures["lookups owed"] += int(owed.sum())
    verdict.figures["lookups owed but failed"] += int((owed & ~answered).sum())

    successes = np.sort(ends[answered & (reads["style"] == Style.PATIENT)])
    edges = np.concatenate((starts[:1], successes, ends[-1:]))
    for gap in np.flatnonzero(np.diff(edges) > limits.stall_s):
        windows = np.arange(edges[gap], edges[gap + 1] - limits.stall_s, 0.5)
        until = windows + limits.stall_s
        if (obligations.owed(reader, windows, until) | obligations.calm(windows, until)).any():
            start, end = edges[gap : gap + 2]
            text = f"{reader.name} got no answer for {end - start:.0f} s from {clock_text(start)}. "
            for read in reads[~snapshots & ~answered & (ends > start) & (ends <= end)][-1:]:
                text += f"The last try: {reader.describe(read)}. "
            verdict.violation("durable", text + obligations.faults_at(start, start + limits.stall_s))

    reported = -math.inf
    for index in np.flatnonzero(owed & ~answered) if limits.strict else []:
        if starts[index] > reported + SETTLE_S:  # one example of each burst
            faults = obligations.faults_at(starts[index], ends[index])
            verdict.violation("available", f"{reader.describe(reads[index])}. {faults}", count=0)
            reported = starts[index]
        verdict.broken["available"] += 1


def _check_deadlines(reader: ReaderRecord, obligations: Obligations, verdict: Verdict) -> None:
    """Whatever happens to the servers. Only a pause of the reader itself is an excuse."""
    starts, ends = reader.reads["start_ns"] / 1e9, reader.reads["end_ns"] / 1e9
    bound = ~reader.of_style(Style.CONNECT) & obligations.undisturbed([reader.name], starts, ends)
    overruns = np.where(bound, ends - starts - reader.reads["deadline_us"] / 1e6, 0)
    figure = "longest overrun of a deadline, ms"
    verdict.figures[figure] = max(verdict.figures[figure], round(1000 * overruns.max(initial=0)))
    verdict.forbid("punctual", reader, overruns > OVERRUN_S, "long after its deadline")


def _check_losses(record: Record, obligations: Obligations, limits: Limits, verdict: Verdict) -> None:
    """A later full publish hides a lost version from the audits, but not from the statuses before it."""
    for lost, group in itertools.groupby(record.statuses(), lambda event: event["status"]["unavailable"] > 0):
        events = list(group)
        windows = np.arange(events[0]["time"], events[-1]["start"] - limits.stall_s, 0.5)
        if lost and obligations.calm(windows, windows + limits.stall_s).any():
            span = f"from {clock_text(events[0]['time'])} to {clock_text(events[-1]['start'])}"
            verdict.violation("durable", f"{span}, with no fault in force, no node held some shard")


def _check_refusals(record: Record, verdict: Verdict) -> None:
    """From a status of full health, which awaits nobody, to the next fault, the cluster takes publishes."""
    faults = [fault["time"] for fault in record.events["fault"]]
    healthy = [
        (event["time"], min((time for time in faults if time > event["start"]), default=math.inf))
        for event in record.events["healed"]
    ]
    for attempt in record.events["attempt"]:
        if any(start < attempt["start"] and attempt["time"] < end for start, end in healthy):
            verdict.figures["publishes owed"] += 1
            if attempt["code"] == "unavailable":
                when = clock_text(attempt["start"])
                verdict.violation("writable", f"at {when}, in full health: {attempt['message']}")


def _check_freshness(record: Record, obligations: Obligations, limits: Limits, verdict: Verdict) -> None:
    """A publish waits only for the servers that its leader hears, so this needs the routers and the control
    plane undisturbed. For a reader that uses or reaches no router, it needs the nodes undisturbed too.
    """
    operations = [Operation.from_json(event["operation"]) for event in record.events["operation"]]
    unserved = {each.key for each in operations if each.hold or each.model != "default"}
    done = [each for each in record.events["attempt"] if each["code"] == "ok" and each["key"] not in unserved]
    starts, ends = (np.array([attempt[edge] for attempt in done], np.float64) for edge in ("start", "time"))
    calm = obligations.undisturbed(obligations.routers_and_control_plane(), starts - 2 * SETTLE_S, ends)
    verdict.figures["publishes checked for freshness"] += int(calm.sum())
    returned = np.concatenate(([0], ends[calm] + limits.skew_s))
    newest = np.maximum.accumulate([0, *(attempt["version"] for attempt in itertools.compress(done, calm))])
    for reader in record.readers:
        starts, ends = reader.reads["start_ns"] / 1e9, reader.reads["end_ns"] / 1e9
        stale = reader.reads["version"] < newest[np.searchsorted(returned, starts) - 1]
        stale &= reader.succeeded & reader.of_style(Style.PATIENT, Style.HASTY, Style.ASYNC)
        since = starts - SETTLE_S
        has_routers = obligations.undisturbed([way_of(reader.name, "routers")], since, ends)
        stale &= np.where(
            has_routers & (reader.path != "direct"),
            obligations.undisturbed(obligations.routers(), since, ends),
            obligations.undisturbed(obligations.nodes(), since, ends),
        )
        verdict.forbid("fresh", reader, stale, "older than a publish that had returned")
