"""Once a publish has returned, the next lookup of its model reads it, on any path.

The promise has one limit: a publish waits only for the shard nodes that its leader hears. So an older version
is excused only while some node could have vouched for it: one that was out of touch during the publish, or
has had its disk spoiled since; that is neither dead nor paused; and that no status has yet shown to be back.
A node that has lost only the leader is not out of touch, since its peers tell it and the publish waits.
After a publish with the routers and the control plane undisturbed, not even that excuses a reader that has
routers.
An answer in which every ID is unavailable has read no version.
"""

import functools
import math
import re
from collections import defaultdict
from dataclasses import dataclass

import numpy as np

from tests.checker.answers import is_empty
from tests.checker.history import History, Version
from tests.checker.obligations import SETTLE_S, Mask, Obligations, Span, Times, inside, merged, overlaps
from tests.checker.record import Harm, ReaderRecord, Record, Style, way_of
from tests.checker.verdict import Verdict

# A node that is back is told to require a version once that is this old.
CATCH_UP_S = 3.0
# If a reader is held up for this long, a node may be for the 3.25 s that a publish waits for it.
LONG_STALL_S = 2.0


@dataclass(frozen=True)
class Absence:
    """In which a node may have had neither the leader nor most witnesses."""

    start: float
    end: float
    forgets: bool


def _long_stalls(obligations: Obligations) -> list[Span]:
    return [(start, end) for start, end in obligations.stalls if end - start > LONG_STALL_S]


def _absences(record: Record, obligations: Obligations) -> dict[str, list[Absence]]:
    statuses = record.statuses()
    heard: dict[str, list[Span]] = {}
    for event in statuses:
        for node in event["status"]["nodes"]:
            times = heard.setdefault(node["name"], [])
            if node["state"] not in ("down", "behind"):
                times.append((event["start"], event["time"]))
    routers = {router["name"] for event in statuses for router in event["status"]["routers"]}
    absences: dict[str, list[Absence]] = defaultdict(list)

    leaderless: list[tuple[str, Absence]] = []

    def until_heard(node: str, start: float, lifted: float, forgets: bool = False) -> Absence:
        end = next((end for asked, end in heard[node] if asked > lifted + obligations.skew_s), math.inf)
        return Absence(start - obligations.skew_s, end, forgets)

    for fault, lifted in obligations.faults:
        harm, targets = fault.get("harm"), set(fault["targets"])
        controllers = {
            name for name in targets - routers - heard.keys() if not re.search("-reader|etcd", name)
        }
        for node in heard:
            if (node in targets and harm != Harm.LEADERLESS) or (controllers and harm is None):
                forgets = node in targets and harm in (None, Harm.DISK)
                absences[node].append(until_heard(node, fault["time"], lifted, forgets))
            elif node in targets or (controllers and harm == Harm.NETWORK):
                leaderless.append((node, until_heard(node, fault["time"], lifted)))
    for start, end in _long_stalls(obligations):
        for node in heard:
            absences[node].append(until_heard(node, start, end))
    # Any node that is away may be a witness.
    away = [each for its in absences.values() for each in its]
    for node, absence in leaderless:
        if any(each.start <= absence.end and absence.start <= each.end + CATCH_UP_S for each in away):
            absences[node].append(absence)
    return absences


def _lags(absences: list[Absence], version: Version) -> list[Span]:
    """When a node may not know of the version."""
    since = [each for each in absences if each.end >= version.begun]
    missed = [each.end for each in since if each.start <= version.confirmed or each.forgets]
    spans = merged([(each.start, each.end + CATCH_UP_S) for each in since])
    return [(start, end) for start, end in spans if any(start <= time <= end for time in missed)]


class _Calm:
    """A publish in calm, and a later lookup whose servers are calm, leave no excuse."""

    def __init__(self, record: Record, obligations: Obligations) -> None:
        self._undisturbed = obligations.undisturbed
        self._nodes, self._routers = (
            list({server["name"] for event in record.statuses() for server in event["status"][kind]})
            for kind in ("nodes", "routers")
        )
        targets = {target for fault, _ in obligations.faults for target in fault["targets"]}
        self._others = [name for name in targets if name not in self._nodes and "-reader" not in name]
        self._stalls = _long_stalls(obligations)
        done = (each for each in reversed(record.events["attempt"]) if each["code"] == "ok")
        self._tried = {attempt["key"]: attempt["start"] for attempt in done}  # the first that succeeded

    def holds(self, reader: ReaderRecord, version: Version, starts: Times, ends: Times) -> Mask:
        publish = np.array([self._tried[version.key] - 2 * SETTLE_S]), np.array([version.confirmed])
        lookups = starts - SETTLE_S, ends
        routed = self._undisturbed([way_of(reader.name, "routers")], *lookups) & (reader.path != "direct")
        servers = np.where(
            routed, self._undisturbed(self._routers, *lookups), self._undisturbed(self._nodes, *lookups)
        )
        return np.asarray(
            servers & self._undisturbed(self._others, *publish) & ~overlaps(self._stalls, *publish)
        )


def check_freshness(record: Record, history: History, obligations: Obligations, verdict: Verdict) -> None:
    absences = _absences(record, obligations)
    calm = _Calm(record, obligations)
    silences: dict[str, list[Span]] = defaultdict(list)
    for silence in record.events["silent"]:
        silences[silence["name"]].append((silence["start"], silence["time"]))

    @functools.cache
    def lags(number: int) -> dict[str, list[Span]]:
        return {
            node: spans for node, its in absences.items() if (spans := _lags(its, history.versions[number]))
        }

    def excused(reader: ReaderRecord, version: Version, starts: Times, ends: Times) -> Mask:
        could_vouch = np.zeros(len(starts), np.bool_)
        for node, spans in lags(version.number).items():
            could_vouch |= overlaps(spans, starts, ends) & ~inside(silences[node], starts, ends)
        return could_vouch & ~calm.holds(reader, version, starts, ends)

    for reader in record.readers:
        starts, ends = reader.reads["start_ns"] / 1e9, reader.reads["end_ns"] / 1e9
        of_newest = reader.succeeded & reader.of_style(Style.PATIENT, Style.HASTY, Style.ASYNC)
        older, stale = np.zeros((2, len(starts)), np.bool_)
        for version in history.served(reader.model) if of_newest.any() else []:
            after = of_newest & (starts > version.confirmed + obligations.skew_s)
            missed = after & (reader.reads["version"] < version.number)
            missed[missed] = [not is_empty(reader, read) for read in reader.reads[missed]]
            older |= missed
            stale[missed] |= ~excused(reader, version, starts[missed], ends[missed])
            first = np.flatnonzero(after)[:1]
            bound = ~excused(reader, version, starts[first], ends[first])
            verdict.figures[f"next lookups that had to be fresh, model {reader.model}"] += int(bound.sum())
            verdict.figures["next lookups that need not have been fresh"] += int((~bound).sum())
        verdict.figures["older versions read beside an absent node"] += int((older & ~stale).sum())
        verdict.forbid("fresh", reader, stale, "older than a publish that had returned")
