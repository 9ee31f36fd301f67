"""Promises 1, 2, 4 and 5: each answer against the model. No check here compares two machines' clocks."""

import itertools
import math
from collections import defaultdict

import numpy as np
from numpy.typing import NDArray

from tests.checker.history import History, Version, content_of, zero_fingerprint
from tests.checker.record import Code, Event, Flag, ReaderRecord, Record, Style
from tests.checker.retention import unrefused
from tests.checker.verdict import Verdict
from tests.checker.workload import ELEMENT_TYPES, SIDE_MODEL, digest, ids_of, requests

FOUND, MISSING, UNAVAILABLE = range(3)
EXACT_STYLES = (Style.SNAPSHOT, Style.SWEEP)


def _statuses(reader: ReaderRecord, read: np.void) -> NDArray[np.uint8]:
    request = requests()[read["request"]]
    total = sum(len(places) for _, places in request)
    return np.frombuffer(reader.detail(int(read["detail"])), np.uint8, total, 8 * len(request) + 8 * total)


def is_empty(reader: ReaderRecord, read: np.void) -> bool:
    """Whether it is a partial answer that says nothing of any ID."""
    return not read["flags"] & Flag.SAID_COMPLETE and bool((_statuses(reader, read) == UNAVAILABLE).all())


def check_answers(record: Record, history: History, verdict: Verdict) -> None:
    # Answers are taken version by version, so that the model holds only a few tables at a time.
    by_version: dict[int, list[tuple[ReaderRecord, np.void, int]]] = defaultdict(list)
    for reader in record.readers:
        _check_conduct(reader, verdict)
        _check_order(reader, verdict)
        _check_apart(record, reader, history, verdict)
        _check_unknown_tables(reader, history, verdict)
        reads = reader.reads[reader.succeeded]
        keys = np.stack(
            [reads[name].astype(np.int64) for name in ("version", "request", "detail", "flags")], 1
        )
        _, firsts, counts = np.unique(keys, axis=0, return_index=True, return_counts=True)
        for first, count in zip(firsts, counts, strict=True):
            by_version[int(reads[first]["version"])].append((reader, reads[first], int(count)))
        verdict.figures["lookups"] += int((~reader.of_style(Style.CONNECT)).sum())
        verdict.figures["lookups answered"] += len(reads)
        verdict.figures["clients made"] += int(reader.of_style(Style.CONNECT).sum())
        verdict.figures[f"IDs from a cache, {reader.path}"] += int(reads["cached_ids"].sum())
    for number, answers in sorted(by_version.items()):
        if number not in history.versions:
            reader, read, _ = answers[0]
            history.report_unknown(number, reader.describe(read), read["end_ns"] / 1e9, len(answers))
            continue
        for reader, read, count in answers:
            _check_answer(reader, read, count, history.versions[number], verdict)
    for export in record.events["export"]:
        _check_export(export, history, verdict)


def _check_export(export: Event, history: History, verdict: Verdict) -> None:
    if version := history.versions.get(export["version"]):  # Otherwise a status has shown it too.
        contents = {table: content_of(state) for table, state in version.tables.items()}
        expected = {
            table: digest(ids_of(table)[content.present], content.fingerprints[content.present])
            for table, content in contents.items()
        }
        verdict.figures["versions exported"] += 1
        if export["tables"] != expected:
            verdict.violation("exact", f"the export of version {version.number} has other rows")
        if export["meta"] != version.meta:
            verdict.violation(
                "exact", f"the export of version {version.number} has metadata {export['meta']}"
            )


def _check_apart(record: Record, reader: ReaderRecord, history: History, verdict: Verdict) -> None:
    reads, exact = reader.reads, reader.of_style(*EXACT_STYLES)
    held = [number for number, version in history.versions.items() if version.held]
    others = [number for number, version in history.versions.items() if version.model != reader.model]
    answered = reader.succeeded
    verdict.forbid("apart", reader, answered & np.isin(reads["version"], others), "another model's version")
    verdict.forbid("apart", reader, answered & ~exact & np.isin(reads["version"], held), "a held version")
    verdict.figures["lookups of a held version"] += int((answered & np.isin(reads["version"], held)).sum())
    refused = np.isin(reads["code"], (Code.INVALID_ARGUMENT, Code.NOT_FOUND))
    excused = exact & np.isin(reads["wanted"], others)
    if reader.model == SIDE_MODEL:
        excused |= (reads["code"] == Code.NOT_FOUND) & _may_lack_side_model(record, reader)
    verdict.forbid("explicit", reader, refused & ~excused, "an error that only another model may give")


def _may_lack_side_model(record: Record, reader: ReaderRecord) -> NDArray[np.bool_]:
    """A client that has read it may be told that it is gone only once a drop has begun."""
    starts, ends = reader.reads["start_ns"] / 1e9, reader.reads["end_ns"] / 1e9
    clients = np.cumsum(reader.of_style(Style.CONNECT))
    first_read = np.full(len(starts) + 1, math.inf)
    np.minimum.at(first_read, clients[reader.succeeded], ends[reader.succeeded])
    dropped = min((drop["start"] for drop in unrefused(record, "drop-model")), default=math.inf)
    return np.asarray((starts < first_read[clients]) | (ends > dropped))


def _check_answer(
    reader: ReaderRecord, read: np.void, count: int, version: Version, verdict: Verdict
) -> None:
    def wrong(rule: str, text: str) -> None:
        verdict.violation(rule, f"{text}: {reader.describe(read)}", count)

    request = requests()[read["request"]]
    total = sum(len(places) for _, places in request)
    detail = reader.detail(int(read["detail"]))
    shapes = np.frombuffer(detail, "<u4", 2 * len(request)).reshape(-1, 2).tolist()
    rows = np.frombuffer(detail, "<u8", total, 8 * len(request))
    statuses = _statuses(reader, read)
    verdict.figures["IDs checked"] += total * count

    partial = bool((statuses == UNAVAILABLE).any())
    verdict.figures["lookups answered in part"] += count * partial
    if partial == bool(read["flags"] & Flag.SAID_COMPLETE):
        wrong("explicit", "`complete` contradicts the statuses")
    if partial and not read["flags"] & Flag.ALLOWED_PARTIAL:
        wrong("explicit", "a partial result that was not asked for")

    end = 0
    for (table, places), (dim, element_type) in zip(request, shapes, strict=True):
        state = version.tables.get(table)
        if not state or state.shape != (dim, ELEMENT_TYPES[element_type]):
            return wrong("exact", f"the version has no table {table} of this shape")
        span = slice(end, end := end + len(places))
        content = content_of(state)
        present, got, found = content.present[places], rows[span], statuses[span] == FOUND
        problems: list[tuple[str, str, NDArray[np.bool_]]] = [
            ("exact", "has other bytes", found & present & (got != content.fingerprints[places])),
            ("missing", "has no row but is found", found & ~present),
            ("missing", "has a row but is missing", (statuses[span] == MISSING) & present),
            (
                "missing",
                "is not found but its slot is not zeroed",
                ~found & (got != zero_fingerprint(state.shape)),
            ),
            ("explicit", "has no valid status", statuses[span] > UNAVAILABLE),
        ]
        for rule, text, where in problems:
            if where.any():
                wrong(rule, f"{table} ID {ids_of(table)[places[where][0]]} {text} ({where.sum()} such IDs)")


def _check_conduct(reader: ReaderRecord, verdict: Verdict) -> None:
    codes = reader.reads["code"]
    verdict.forbid("explicit", reader, ~np.isin(codes, list(Code)), "an error that lookups may not give")
    verdict.forbid(
        "explicit", reader, reader.flagged(Flag.BUFFER_TOUCHED), "a stray write to the caller's buffer"
    )
    verdict.forbid(
        "explicit", reader, reader.flagged(Flag.NOT_CALLED_ONCE), "a callback not called exactly once"
    )
    cancelled = (codes == Code.CANCELLED) & ~reader.of_style(Style.ASYNC)
    verdict.forbid("explicit", reader, cancelled, "cancelled while its client lived")


def _check_order(reader: ReaderRecord, verdict: Verdict) -> None:
    reads, exact = reader.reads, reader.of_style(*EXACT_STYLES)
    other = reader.succeeded & exact & (reads["version"] != reads["wanted"])
    verdict.forbid("exact", reader, other, "a snapshot gave another version")
    older = reader.succeeded & ~exact & (reads["version"] < reads["wanted"])
    verdict.forbid("never-older", reader, older, "below the floor")

    callbacks = reads[reader.succeeded & reader.of_style(Style.ASYNC)]
    callbacks = callbacks[np.argsort(callbacks["version"], kind="stable")]
    groups = np.split(callbacks, np.flatnonzero(np.diff(callbacks["version"])) + 1)
    for old, new in itertools.pairwise(groups):
        if old["left"].max() > new["entered"].min():
            late = reader.describe(old[old["left"].argmax()])
            verdict.violation(
                "never-older", f"a callback ran after one with {new[0]['version']} began: {late}"
            )


def _may_lack_a_table(reader: ReaderRecord, history: History) -> NDArray[np.bool_]:
    """Whether some version that each lookup was allowed to read lacks one of its tables."""
    result = np.zeros(len(reader.reads), np.bool_)
    for index in np.unique(reader.reads["request"][reader.reads["code"] != Code.OK]):
        tables = {table for table, _ in requests()[index]}
        lacking = [
            number
            for number, version in history.versions.items()
            if version.model == reader.model and not tables <= version.tables.keys()
        ]
        wanted = reader.reads["wanted"]
        newest_lacking = max({each.number for each in history.served(reader.model)} & {*lacking}, default=-1)
        lacks = np.where(reader.of_style(*EXACT_STYLES), np.isin(wanted, lacking), wanted <= newest_lacking)
        result |= lacks & (reader.reads["request"] == index)
    return result


def _check_unknown_tables(reader: ReaderRecord, history: History, verdict: Verdict) -> None:
    unknown = reader.reads["code"] == Code.UNKNOWN_TABLE
    verdict.figures["lookups of a dropped table"] += int(unknown.sum())
    wrong = unknown & ~_may_lack_a_table(reader, history)
    verdict.forbid("exact", reader, wrong, "a table that exists is called unknown")
