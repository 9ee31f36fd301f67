"""The checker's model: which operation made each version, and what the version must therefore hold."""

import dataclasses
import functools
import itertools
import math
import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from tests.checker.publishers import Operation
from tests.checker.record import Event, Record, clock_text
from tests.checker.service import version_of
from tests.checker.verdict import Verdict
from tests.checker.workload import (
    SIDE_MODEL,
    TABLES,
    Change,
    Fingerprints,
    Shape,
    digest,
    fingerprints,
    ids_of,
    row_bytes,
)

KEPT_CONTENTS = 2


@dataclass(frozen=True)
class Content:
    """A table at one version, for each of its possible IDs."""

    present: NDArray[np.bool_]
    fingerprints: Fingerprints


@dataclass(frozen=True, eq=False)
class TableState:
    change: Change
    before: "TableState | None"  # what a patch applies to
    shape: Shape
    erased: frozenset[int] = frozenset()  # the places that it takes out of `before`, in place of `change`


_intern = functools.cache(TableState)


def _after(change: Change, before: TableState | None) -> TableState:
    """Tables with the same rows are the same object."""
    if before is None:
        return _intern(change, None, change.shape)
    deletes_nothing = change.mode == "delete" and not content_of(before).present[change.deletes()].any()
    return before if deletes_nothing or change == before.change else _intern(change, before, before.shape)


@functools.cache
def zero_fingerprint(shape: Shape) -> int:
    return int(fingerprints(np.zeros((1, row_bytes(shape)), np.uint8))[0])


@functools.lru_cache(maxsize=64)
def content_of(state: TableState) -> Content:
    change = state.change
    if state.before:
        before = content_of(state.before)
        content = Content(before.present.copy(), before.fingerprints.copy())
    else:
        size = TABLES[change.table].size
        content = Content(np.zeros(size, np.bool_), np.zeros(size, np.uint64))
    if state.erased:
        content.present[list(state.erased)] = False
        return content
    upserts = change.upserts()
    content.present[upserts] = True
    content.fingerprints[upserts] = fingerprints(change.rows(upserts))
    content.present[change.deletes()] = False
    return content


@functools.cache
def _digest_of(state: TableState) -> int:
    content = content_of(state)
    return digest(ids_of(state.change.table)[content.present], content.fingerprints[content.present])


@dataclass(frozen=True)
class Version:
    number: int
    key: str
    tables: dict[str, TableState]
    content: int  # the version that first had these rows
    begun: float  # it cannot have been served before
    confirmed: float  # when a publisher was first told
    held: bool
    model: str
    meta: dict[str, str]
    lost: float  # when every disk was put back to before it, or infinity
    erased: dict[str, frozenset[int]] = dataclasses.field(default_factory=dict)  # its model's, by table


class History:
    """Builds `versions` from what publishers were told, and reports every contradiction."""

    def __init__(self, record: Record, verdict: Verdict) -> None:
        self._verdict = verdict
        self._operations = {event["operation"]["key"]: event for event in record.events["operation"]}
        self._attempts: dict[str, list[Event]] = defaultdict(list)
        for attempt in record.events["attempt"]:
            self._attempts[attempt["key"]].append(attempt)
            verdict.figures[f"publish attempts: {attempt['code']}"] += 1
            if attempt["code"] in ("hung", "unexplained", "internal"):
                verdict.violation("truthful", f"{attempt['key']} ended with: {attempt['message']}")
        self._foreign = {event["version"] for event in record.events["foreign"]}
        self._first = next((event["version"] for event in record.events["init"]), 1)
        self._restores = record.events["restore"]
        self._erases = any(each["operation"]["kind"] == "erase" for each in self._operations.values())
        self._ever_erased: dict[str, set[int]] = defaultdict(set)
        self._by_rows: dict[tuple[str, Shape, int], TableState] = {}
        self.versions: dict[int, Version] = {}  # in order
        for number, key in sorted(self._claims()):
            self._apply(number, key)
        self._check_order()
        self._check_deltas_do_not_conflict()
        self._check_cancels(record.events["cancel"])
        for model in {version.model for version in self.versions.values()} - {SIDE_MODEL}:
            self._check_statuses(record.statuses(), model)
            self._count_split_plans(record, model)
        self._check_listings(record.events["listing"])
        self._check_origins([event for event in record.events["status"] if event["status"]["leader"]])
        self._check_glances(record.events["glance"])

    def _successes(self, key: str) -> list[Event]:
        return [attempt for attempt in self._attempts[key] if attempt["code"] == "ok"]

    def _claims(self) -> Iterator[tuple[int, str]]:
        for key in self._operations:
            numbers = {attempt["version"] for attempt in self._successes(key)}
            if len(numbers) > 1:
                self._verdict.violation("truthful", f"{key} was applied more than once: {sorted(numbers)}")
            yield from ((number, key) for number in numbers)

    def _apply(self, number: int, key: str) -> None:
        def wrong(text: str) -> None:
            self._verdict.violation("truthful", f"{key}, published as version {number}, {text}")

        if number in self.versions:
            text = f"{key} and {self.versions[number].key} were both published as version {number}"
            return self._verdict.violation("numbered", text)
        operation = Operation.from_json(self._operations[key]["operation"])
        begun = self._operations[key]["time"]
        served = self.served(operation.model, begun)
        previous = served[-1] if served else None
        source = self.versions.get(operation.to) if operation.to else previous
        if operation.to and not (source and source.model == operation.model and begun < source.lost):
            return wrong(f"rolls back to {operation.to}, which nobody published in its model")
        if operation.to and source and source.held != (operation.kind == "promote"):
            wrong(f"is a {operation.kind} of {source.number}, which is {'' if source.held else 'not '}held")
        if operation.kind == "promote" and source and previous:
            built_on = next(each for each in reversed(served) if each.number < source.number)
            since = self.versions.get(operation.base or 0, built_on)
            if not any(self._differ_only_by_erasures(previous, each) for each in (built_on, since)):
                wrong(f"promotes {source.number} over the changes up to {previous.number}")
        if not self.versions and number != self._first:
            wrong("is the first")
        if operation.restored and source and previous:
            if not source.tables.keys() >= set(operation.restored):
                return wrong(f"restores a table that {source.number} lacks")
            restored = {name: source.tables[name] for name in operation.restored}
            source = dataclasses.replace(previous, tables=previous.tables | restored)
        tables = dict(source.tables) if source else {}
        base = next((each for each in served if each.number == operation.base), None)
        if operation.base and not base:
            wrong(f"has the base {operation.base}, which its model never served")
        erased = dict(previous.erased) if previous else {}
        for change in operation.changes if operation.kind == "erase" else []:
            listed, named = erased.get(change.table, frozenset()), set(change.named().tolist())
            erased[change.table] = listed | named if change.mode == "erase" else listed - named
            self._ever_erased[change.table] |= erased[change.table]
        for change in operation.changes if operation.kind != "erase" else []:
            before = tables.pop(change.table, None)
            if base and not self._is_same_but_for_erasures(base.tables.get(change.table), before):
                wrong(f"though {change.table} has changed since its base, {base.number}")
            if change.mode == "replace":
                tables[change.table] = _after(change, None)
            elif change.mode != "drop":
                if not before or (change.mode == "patch" and before.shape != change.shape):
                    return wrong(f"patches {change.table}, which is absent or has another shape")
                tables[change.table] = _after(change, before)
        if self._erases:
            tables = {
                name: self._without(erased.get(name, frozenset()), state, operation)
                for name, state in tables.items()
            }
        replaced = {change.table for change in operation.changes if change.mode == "replace"}
        inherited = source.meta if source and not replaced.issuperset(tables) else {}
        content = next((each.content for each in self.versions.values() if each.tables == tables), number)
        first = self._successes(key)[0]
        confirmed = math.inf if first.get("is_unconfirmed") else first["time"]
        self.versions[number] = Version(
            number,
            key,
            tables,
            content,
            begun,
            confirmed,
            operation.hold,
            operation.model,
            inherited | operation.meta,
            next((each["time"] for each in self._restores if each["to"] < begun < each["time"]), math.inf),
            erased,
        )
        kind = "hold" if operation.hold else "diff" if "--diff" in operation.options else operation.kind
        self._verdict.figures[f"versions: {'side model' if operation.model == SIDE_MODEL else kind}"] += 1
        self._verdict.figures["versions that took one table back"] += bool(operation.restored)
        for copies in (option for option in operation.options if option.startswith("--min-copies")):
            self._verdict.figures[f"versions with {copies}"] += 1
        if operation.is_free_delta() and previous:
            self._verdict.figures["deltas that another had overtaken"] += begun < previous.begun

    def _without(self, erased: frozenset[int], state: TableState, operation: Operation) -> TableState:
        """Erasing makes many ways to the same rows, so those are compared."""
        present = content_of(state).present
        if hit := frozenset(place for place in erased if present[place]):
            self._verdict.figures[f"tables that lost erased rows: {operation.kind}"] += 1
            state = TableState(state.change, state, state.shape, hit)
        return self._by_rows.setdefault((state.change.table, state.shape, _digest_of(state)), state)

    def _is_same_but_for_erasures(self, one: TableState | None, other: TableState | None) -> bool:
        if one is other or not (one and other and self._erases and one.shape == other.shape):
            return one is other
        ever = frozenset(self._ever_erased[one.change.table])
        masked = (TableState(each.change, each, each.shape, ever) for each in (one, other))
        return bool(ever) and len({_digest_of(each) for each in masked}) == 1

    def _differ_only_by_erasures(self, one: Version, other: Version) -> bool:
        return one.meta == other.meta and all(
            self._is_same_but_for_erasures(one.tables.get(name), other.tables.get(name))
            for name in one.tables.keys() | other.tables.keys()
        )

    def _check_deltas_do_not_conflict(self) -> None:
        """Only a key's first try is owed that: a later one keeps its base."""
        for key, attempts in self._attempts.items():
            blamed = re.search(r"was changed by version (\d+)", attempts[0]["message"]) if attempts else None
            other = self.versions.get(int(blamed[1])) if blamed else None
            if other and "first tried" not in attempts[0]["message"]:
                operations = [self._operations[each]["operation"] for each in (key, other.key)]
                if all(Operation.from_json(each).is_free_delta() for each in operations):
                    self._verdict.violation(
                        "truthful", f"the delta {key} was refused for the delta {other.key}"
                    )

    def served(self, model: str, at: float = -math.inf) -> list[Version]:
        """Those that its readers may get without asking for their numbers, but for any lost before `at`."""
        return [
            each
            for each in self.versions.values()
            if each.model == model and not each.held and at < each.lost
        ]

    def _check_order(self) -> None:
        for older, newer in itertools.pairwise(self.versions.values()):
            if newer.confirmed < older.begun:
                self._verdict.violation(
                    "numbered", f"version {older.number} was begun after version {newer.number} was confirmed"
                )

    def _check_cancels(self, cancels: list[Event]) -> None:
        """A cancelled key is free again, so only attempts begun before the cancel are bound by it."""
        for cancel in cancels:
            self._verdict.figures[f"cancels: {cancel['code']}"] += 1
            for attempt in self._successes(cancel["key"]) if cancel["code"] == "ok" else []:
                if attempt["start"] < cancel["start"]:
                    self._verdict.violation(
                        "truthful", f"{cancel['key']} was cancelled, yet published as {attempt['version']}"
                    )

    def _check_statuses(self, statuses: list[Event], model: str) -> None:
        for event in statuses:
            served = self.served(model, event["time"])
            status, when = event["status"], clock_text(event["start"])
            current = version_of(status, model)
            confirmed = [version.number for version in served if version.confirmed < event["start"]]
            if confirmed and current < confirmed[-1]:
                text = f"at {when} status says version {current}, after {confirmed[-1]}"
                self._verdict.violation("durable", text)
            newest_first = [version.content for version in reversed(served) if version.number <= current]
            owed = list(dict.fromkeys(newest_first))[:KEPT_CONTENTS] if current in self.versions else []
            if not {version.content for version in served if version.number in status["retained"]} >= set(
                owed
            ):
                self._verdict.violation("durable", f"at {when} only {status['retained']} are retained")

    def _check_listings(self, listings: list[Event]) -> None:
        """A version's description never changes, so a stale listing is held to it too."""
        for listing in listings:
            for shown in listing["versions"]:
                if version := self.versions.get(shown["version"]):
                    self._verdict.figures["listed versions with metadata"] += bool(version.meta)
                    expected = {"meta": version.meta, "label": version.key, "held": version.held}
                    if (got := {name: shown[name] for name in expected}) != expected:
                        self._verdict.violation(
                            "exact", f"version {version.number} has {got}, not {expected}"
                        )

    def _check_origins(self, statuses: list[Event]) -> None:
        """A status that awaits nodes may be stale, but even so it shows only what was published here."""
        known = set(self.versions)
        for event in statuses:
            status, when = event["status"], clock_text(event["start"])
            if others := status["other_histories"]:
                self._verdict.violation("numbered", f"at {when}, history forked: {others}")
            for number in set(status["retained"]) - known:
                known.add(number)
                self.report_unknown(number, f"at {when} version {number} exists", event["time"])

    def _check_glances(self, glances: list[Event]) -> None:
        """Single lookups by new clients with no floor, which are the easiest to mislead."""
        for glance in glances:
            self._verdict.figures["new clients answered amid a disaster"] += 1
            if (number := glance["version"]) not in self.versions:
                sighting = f"at {clock_text(glance['time'])} a new client got version {number}"
                self.report_unknown(number, sighting, glance["time"])

    def _count_split_plans(self, record: Record, model: str) -> None:
        """Leaves out the versions that retired before any publisher listed them."""
        listed = [shown for listing in record.events["listing"] for shown in listing["versions"]]
        split = {shown["version"]: shown["wide_shards"] > 0 for shown in listed}
        whole = [shown["version"] for shown in listed if shown.get("whole_lanes")]
        for reader in record.readers:
            self._verdict.figures[f"lookups answered under whole lanes, {reader.path}"] += int(
                np.isin(reader.reads["version"], whole).sum()
            )
            under = np.isin(reader.reads["version"], [number for number in split if split[number]])
            self._verdict.figures[f"lookups answered under a split plan, {reader.path}"] += int(under.sum())
        for older, newer in itertools.pairwise(self.served(model)):
            before, after = split.get(older.number), split.get(newer.number)
            if None not in (before, after) and (before or after):
                way = "under" if before and after else "to" if after else "from"
                kind = self._operations[newer.key]["operation"]["kind"]
                self._verdict.figures[f"versions {way} a split plan: {kind}"] += 1

    def report_unknown(self, number: int, sighting: str, time: float, count: int = 1) -> None:
        """For a version that no publisher was told of."""
        if number in self._foreign:
            return self._verdict.violation("foreign", f"{sighting}. That is another cluster's", count)
        failed = [
            f"{key} ({', '.join(attempt['code'] for attempt in self._attempts[key])})"
            for key, operation in self._operations.items()
            if not self._successes(key) and operation["time"] < time
        ]
        text = f"{sighting}. No publisher was told of it. The last that failed: {'; '.join(failed[-3:])}"
        return self._verdict.violation("truthful", text, count)
