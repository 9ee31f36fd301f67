"""After a publish, a drop or a discard has returned, a lookup heeds it, fails, or is marked `in_doubt`.

Nothing excuses an unmarked answer: no fault, no stall, and no lack of rows. Since marking everything would
keep that promise, marks are also forbidden while all is well.
"""

import math

import numpy as np

from tests.checker.answers import EXACT_STYLES, is_empty
from tests.checker.history import History
from tests.checker.obligations import Obligations, Span, inside
from tests.checker.record import Flag, Record, clock_text
from tests.checker.verdict import Verdict
from tests.checker.workload import SIDE_MODEL


class Staleness:
    """When an answer from each version would overlook a command that has returned."""

    def __init__(self, record: Record, history: History, skew_s: float) -> None:
        self._history = history
        self._skew_s = skew_s
        self._done = [command for command in record.events["retention"] if command["code"] == "ok"]

    def replaced(self, number: int) -> list[Span]:
        later = (
            each
            for each in self._history.served(self._history.versions[number].model)
            if each.number > number
        )
        return [(each.confirmed + self._skew_s, each.lost) for each in later]

    def removed(self, number: int) -> list[Span]:
        version = self._history.versions[number]
        return [
            (command["time"] + self._skew_s, math.inf)
            for command in self._done
            if (command["action"], command["version"]) == ("discard", number)
            or (
                command["action"] == "drop-model"
                and version.model == SIDE_MODEL
                and version.confirmed < command["start"]
            )
        ]


def check_freshness(record: Record, history: History, skew_s: float, verdict: Verdict) -> None:
    staleness = Staleness(record, history, skew_s)
    for reader in record.readers:
        starts, ends = reader.reads["start_ns"] / 1e9, reader.reads["end_ns"] / 1e9
        numbers = np.where(reader.succeeded, reader.reads["version"], 0)
        replaced, removed = np.zeros((2, len(starts)), np.bool_)
        for number in history.versions.keys() & set(np.unique(numbers).tolist()):
            its = np.flatnonzero(numbers == number)
            replaced[its] = inside(staleness.replaced(number), starts[its], ends[its])
            removed[its] = inside(staleness.removed(number), starts[its], ends[its])
        replaced &= ~reader.of_style(*EXACT_STYLES)
        marked = reader.flagged(Flag.IN_DOUBT)
        verdict.figures[f"answers that had to be fresh, model {reader.model}"] += int(
            (reader.succeeded & ~marked).sum()
        )
        verdict.figures[f"stale answers that were marked, {reader.path}"] += int((replaced & marked).sum())
        verdict.figures["answers with removed rows that were marked"] += int((removed & marked).sum())
        verdict.forbid(
            "fresh", reader, replaced & ~marked, "unmarked, and older than a publish that had returned"
        )
        verdict.forbid("fresh", reader, removed & ~marked, "unmarked, after its drop or discard had returned")
    for glance in record.events["glance"]:
        number = glance["version"]
        spans = staleness.replaced(number) if number in history.versions else []
        if any(start < glance["start"] and glance["time"] < end for start, end in spans):
            verdict.figures[f"stale answers that were marked, {glance['path']}"] += glance["in_doubt"]
            if not glance["in_doubt"]:
                client = f"at {clock_text(glance['start'])} a new client on {glance['path']}"
                verdict.violation(
                    "fresh", f"unmarked, and older than a publish that had returned: {client} got {number}"
                )


def check_confidence(record: Record, obligations: Obligations, verdict: Verdict) -> None:
    """A part that a short deadline left empty has had no server's word, and is always marked."""
    for reader in record.readers:
        starts, ends = reader.reads["start_ns"] / 1e9, reader.reads["end_ns"] / 1e9
        well = reader.succeeded & obligations.all_is_well(starts, ends)
        marked = reader.flagged(Flag.IN_DOUBT)
        marked[marked] = [not is_empty(reader, read) for read in reader.reads[marked]]
        verdict.figures["answers with rows that were marked"] += int(marked.sum())
        verdict.figures["answers while all was well"] += int(well.sum())
        verdict.forbid("confident", reader, well & marked, "marked in full health")
