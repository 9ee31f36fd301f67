"""Promise 3: lookups must succeed whenever a node that holds each shard can be reached, and end on time."""

import itertools
import math
import re
from dataclasses import dataclass

import numpy as np

from tests.checker.answers import EXACT_STYLES
from tests.checker.history import History, Version
from tests.checker.obligations import SETTLE_S, Mask, Obligations, Span, inside, overlaps
from tests.checker.record import GRPC, Code, Flag, ReaderRecord, Record, Style, clock_text
from tests.checker.retention import dropped_at
from tests.checker.verdict import Verdict
from tests.checker.workload import SIDE_MODEL, requests

# A reader may take this long past its deadline to end a lookup, since it shares its processors.
OVERRUN_S = 1.0
# Whether these are true is for answers.py to say.
ANSWERS = (Code.OK, Code.UNKNOWN_TABLE, Code.INVALID_ARGUMENT, Code.NOT_FOUND)
DOUBTED_DENIAL = b"by their word unknown table"
# The faults that can put a server back to an earlier catalog.
REWINDS = re.compile("old disk|restore|damage|etcd")


@dataclass(frozen=True)
class Limits:
    stall_s: float  # a reader that is owed answers must get one in this time
    skew_s: float = 0  # the most that the machines' clocks differ
    busy: bool = False  # the machine runs other work, so its stalls are an excuse


def check_availability(
    record: Record, history: History, obligations: Obligations, limits: Limits, verdict: Verdict
) -> None:
    for reader in record.readers:
        answered = _answered(record, history, obligations, reader)
        _check_progress(reader, answered, obligations, limits, verdict)
        if reader.path != GRPC:  # whose every lookup rests on one router, and on its library's timers
            _check_owed(reader, answered, obligations, verdict)
            _check_deadlines(reader, obligations, verdict)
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
    _check_refusals(record, obligations, verdict)


def _life(record: Record, version: Version) -> Span:
    """When the side model surely had it. A drop with no known outcome may apply at any time, or never."""
    shown = [each["start"] for each in record.statuses() if version.number in each["status"]["retained"]]
    return version.confirmed, max(version.confirmed, dropped_at(record, version), *shown)


def _may_be_newest(history: History, obligations: Obligations, version: Version) -> list[Span]:
    """When some server may know of no later version."""
    later = [each for each in history.served(version.model) if each.number > version.number]
    replaced = min((each.confirmed for each in later if each.lost >= version.lost), default=math.inf)
    rewinds = [fault["time"] for fault, _ in obligations.faults if REWINDS.search(fault["kind"])]
    return [
        (version.begun - obligations.skew_s, obligations.until_all_is_well(replaced)[1]),
        *(obligations.until_all_is_well(time - obligations.skew_s) for time in rewinds if time > replaced),
    ]


def _doubted_denials(history: History, obligations: Obligations, reader: ReaderRecord, asked: Mask) -> Mask:
    """Those of the `asked` lookups that say so, and may have met a version that lacks one of their tables."""
    reads = reader.reads
    says_so = np.zeros(len(reads), np.bool_)
    for index in np.flatnonzero(asked):
        says_so[index] = DOUBTED_DENIAL in bytes(reader.detail(int(reads["detail"][index])))
    denials = reads[says_so]
    excused = np.zeros(len(denials), np.bool_)
    for version in history.served(reader.model) if len(denials) else []:
        lacking = [
            request
            for request in np.unique(denials["request"])
            if any(table not in version.tables for table, _ in requests()[request])
        ]
        spans = _may_be_newest(history, obligations, version)
        excused |= (
            np.isin(denials["request"], lacking)
            & (denials["wanted"] <= version.number)
            & overlaps(spans, denials["start_ns"] / 1e9, denials["end_ns"] / 1e9)
        )
    says_so[says_so] = excused
    return says_so


def _answered(record: Record, history: History, obligations: Obligations, reader: ReaderRecord) -> Mask:
    """Servers in doubt may not deny a table or a model, so `unavailable` can be an answer too."""
    codes = reader.reads["code"]
    answered = np.isin(codes, ANSWERS)
    times = reader.reads["start_ns"] / 1e9, reader.reads["end_ns"] / 1e9
    may_doubt = (codes == Code.UNAVAILABLE) & ~obligations.all_is_well(*times)
    # What a snapshot's version lacks is no guess.
    answered |= _doubted_denials(history, obligations, reader, may_doubt & ~reader.of_style(*EXACT_STYLES))
    if reader.model == SIDE_MODEL:
        lives = [_life(record, each) for each in history.served(SIDE_MODEL)]
        answered |= may_doubt & ~inside(lives, *times) & ~reader.of_style(Style.CONNECT)
    return answered


def _check_progress(
    reader: ReaderRecord, answered: Mask, obligations: Obligations, limits: Limits, verdict: Verdict
) -> None:
    patient = reader.of_style(Style.PATIENT, Style.CONNECT)
    reads, answered = reader.reads[patient], answered[patient]
    starts, ends = reads["start_ns"] / 1e9, reads["end_ns"] / 1e9
    whole = (reads["code"] != Code.OK) | (reads["flags"] & int(Flag.SAID_COMPLETE) != 0)
    successes = np.sort(ends[answered & whole])
    edges = np.concatenate((starts[:1], successes, ends[-1:]))
    for gap in np.flatnonzero(np.diff(edges) > limits.stall_s):
        windows = np.arange(edges[gap], edges[gap + 1] - limits.stall_s, 0.5)
        until = windows + limits.stall_s
        if (obligations.owed(reader, windows, until) | obligations.calm(windows, until)).any():
            start, end = edges[gap : gap + 2]
            text = f"{reader.name} got no answer for {end - start:.0f} s from {clock_text(start)}. "
            for read in reads[~answered & (ends > start) & (ends <= end)][-1:]:
                text += f"The last try: {reader.describe(read)}. "
            verdict.violation("durable", text + obligations.faults_at(start, start + limits.stall_s))


def _check_owed(reader: ReaderRecord, answered: Mask, obligations: Obligations, verdict: Verdict) -> None:
    """A partial answer is a failure too, since every shard has a sound replica."""
    reads = reader.reads
    starts, ends = reads["start_ns"] / 1e9, reads["end_ns"] / 1e9
    owed = reader.of_style(Style.PATIENT, Style.SNAPSHOT, Style.CONNECT) & obligations.owed(
        reader, starts, ends
    )
    owed &= ~obligations.stalled(starts, ends)
    snapshots = reader.of_style(Style.SNAPSHOT)
    # Readers guess at older versions, and some of those are retired or were never made.
    owed[snapshots] &= obligations.retained_at(reads["wanted"][snapshots], ends[snapshots])
    verdict.figures["lookups owed"] += int(owed.sum())
    failed = ~answered | (reader.succeeded & ~reader.flagged(Flag.SAID_COMPLETE))
    reported = -math.inf
    for index in np.flatnonzero(owed & failed):
        if starts[index] > reported + SETTLE_S:  # one example of each burst
            faults = obligations.faults_at(starts[index], ends[index])
            verdict.violation("available", f"{reader.describe(reads[index])}. {faults}", count=0)
            reported = starts[index]
        verdict.broken["available"] += 1


def _check_deadlines(reader: ReaderRecord, obligations: Obligations, verdict: Verdict) -> None:
    """Whatever happens to the servers. Only a pause of the reader, or of the machine, is an excuse."""
    starts, ends = reader.reads["start_ns"] / 1e9, reader.reads["end_ns"] / 1e9
    bound = ~reader.of_style(Style.CONNECT) & obligations.undisturbed([reader.name], starts, ends)
    bound &= ~overlaps(obligations.stalls, starts, ends)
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


def _check_refusals(record: Record, obligations: Obligations, verdict: Verdict) -> None:
    """From a status of full health, which awaits nobody, to the next fault, the cluster takes publishes."""
    faults = [fault["time"] for fault in record.events["fault"]] + [start for start, _ in obligations.stalls]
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
