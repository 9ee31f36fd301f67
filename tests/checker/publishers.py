"""Trainers. Each makes one operation at a time, often sabotages it, and always finds out how it ended."""

import dataclasses
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

from tests.checker.record import EventLog
from tests.checker.service import Reply, Service, finish
from tests.checker.workload import (
    PASSING_TABLE,
    SIDE_MODEL,
    SIDE_TABLES,
    TABLES,
    Change,
    Shape,
    ids_of,
    row_bytes,
)

# After any other end of a command, it may yet have published.
UNCERTAIN = ("unknown_outcome", "killed", "hung")
ALLOW = ("--allow-shrink", "--allow-reshape")
SABOTAGE = ("kill", "pause", "interrupt", "cancel")
SABOTAGE_SHARE = 0.3
LONGEST_PAUSE_S = 3.0
WATCH_INTERVAL_S = 0.002
RESOLVE_PATIENCE_S = 600
ROLLOUT_SHARE = 0.6
METADATA_KEYS = ("dense", "day", "job")
RECENT_NUMBERS = 8
ONLINE_SHARE = 0.85
TABLE_ROLLBACK_SHARE = 0.04
ERASURE_SHARE = 0.2
LIFT_SHARE = 0.3
MOST_KEPT = 2  # held versions, and pinned ones


@dataclass
class Operation:
    key: str  # also its label
    kind: Literal["publish", "rollback", "rebalance", "promote", "erase"] = "publish"
    changes: list[Change] = field(default_factory=list)
    base: int | None = None
    to: int | None = None
    parts: int = 0  # if not 0, it is written with `sheaf draft`
    options: list[str] = field(default_factory=list)
    hold: bool = False
    model: str = "default"
    meta: dict[str, str] = field(default_factory=dict)
    restored: list[str] = field(default_factory=list)  # if a rollback is only of some tables

    @staticmethod
    def from_json(fields: dict[str, Any]) -> "Operation":
        changes = [Change(**change | {"shape": tuple(change["shape"])}) for change in fields["changes"]]
        return dataclasses.replace(Operation(**fields), changes=changes)

    def names(self) -> list[object]:
        return ["--key", self.key, "--model", self.model]

    def flags(self) -> list[object]:
        flags: list[object] = [*self.names(), "--label", self.key, *self.options]
        flags += [f"--meta={key}={value}" for key, value in self.meta.items()]
        flags += ["--hold"] if self.hold else []
        flags += ["--base", self.base] if self.base else []
        flags += ["--to", self.to] if self.to else []
        flags += [f"--table={table}" for table in self.restored]
        flags += ["--delta"] if any(change.mode in ("patch", "delete") for change in self.changes) else []
        return flags + [f"--drop={change.table}" for change in self.changes if change.mode == "drop"]

    def is_free_delta(self) -> bool:
        modes = {change.mode for change in self.changes}
        return bool(modes) and modes <= {"patch", "delete"} and not self.base

    def written(self) -> list[Change]:
        return [change for change in self.changes if change.mode != "drop"]


def whole_lanes(count: int) -> tuple[str, ...]:
    """The options for so many, of one shard each."""
    return f"--shards={count}", f"--lanes={count}", "--whole-lanes"


class Publisher:
    def __init__(
        self, service: Service, scratch: Path, name: str, log: EventLog, seed: int, confirmed: threading.Event
    ) -> None:
        self._confirmed = confirmed
        self._service = service
        self._scratch = scratch / f"{name}.files"
        self._name = name
        self._log = log
        self._random = random.Random(f"{name} {seed}")
        self._count = 0
        self._last_changes: list[Change] = []
        self._usual_s = 0.3  # how long a command takes, so that sabotage falls inside it
        self._last_replaced: dict[str, Change] = {}
        self._is_retry = False
        self.published = 0
        self.last_number = 0
        self.busy = threading.Lock()  # held by `run` during each operation
        self.rolls_out = False
        self.trains_online = False
        self.erases = False
        self._needs_base = False
        self.keeps_whole_lanes = False
        self.owns_side_model = False  # Only one may, since a drop forgets the model's retry keys.

    def publish_everything(self) -> bool:
        """In the widest shapes, and without sabotage. Returns whether it was published."""
        changes = [self._replace(name, max(table.shapes, key=row_bytes)) for name, table in TABLES.items()]
        return self._perform(self._next(changes=changes, options=[*ALLOW]), calm=True)

    def publish_little(self, table: str = "tiny", **fields: Any) -> bool:
        """Likewise, for one small table. It tries again, since a busy machine may cost a leader its lease."""
        changes = [self._replace(table)]
        tries = (self._next(changes=changes, options=[*ALLOW], **fields) for _ in range(3))
        return any(self._perform(operation, calm=True) for operation in tries)

    def patch_little(self, base: int | None = None) -> bool:
        """Likewise, as a delta, and with one try."""
        table = next(each for each in self._service.ask("versions").json() if each["current"])["tables"][
            "tiny"
        ]
        changes = [self._patch("tiny", (table["dim"], table["dtype"]))]
        return self._perform(self._next(changes=changes, options=[*ALLOW], base=base), calm=True)

    def erase_little(self) -> bool:
        """Likewise, with a few tries."""
        return any(self._erase(["items"], lifts=False, calm=True) for _ in range(3))

    def rebalance(self, *options: str) -> bool:
        """Likewise."""
        return self._perform(self._next(kind="rebalance", options=list(options)), calm=True)

    def roll_back(self) -> bool:
        """Likewise, to the oldest version that is not retiring."""
        kept = [each["version"] for each in self._listing() if not (each["held"] or each["retiring"])]
        return bool(kept) and self._perform(self._next(kind="rollback", to=kept[0]), calm=True)

    def drop_passing_table(self) -> bool:
        """Likewise. It is also done if the table is absent."""
        if not (current := [each["tables"] for each in self._listing() if each["current"]]):
            return False
        drop = Change(PASSING_TABLE, "drop", TABLES[PASSING_TABLE].shapes[0], 0)
        operation = self._next(changes=[drop], options=[*ALLOW])
        return PASSING_TABLE not in current[0] or self._perform(operation, calm=True)

    def build_on_discarded_version(self) -> bool:
        """Returns whether it got to try. Nothing else is amiss, so only the base can get it refused."""
        if not ((held := self.hold_little()) and self.publish_little()):
            return False
        self.discard(held)
        self.publish_little("users", base=held)
        return True

    def hold_little(self) -> int | None:
        return self.last_number if self.publish_little(hold=True) else None

    def discard(self, number: int) -> None:
        self._retain("discard", number, "--version", number)

    def publish_side_model(self) -> int | None:
        return self.last_number if self._perform(self._next_of_side_model(), calm=True) else None

    def drop_side_model(self, force: bool) -> None:
        self._retain("drop-model", None, *(["--force"] if force else []), SIDE_MODEL)

    def run(
        self,
        stop: threading.Event,
        own_tables: list[str],
        pause_s: float,
        shards: range,
        lanes: Sequence[int],
    ) -> None:
        """It mostly keeps to its own tables. A new plan chooses from `shards` and `lanes`."""
        while not stop.wait(self._random.uniform(0, 2 * pause_s)):
            with self.busy:
                if versions := self._listing():
                    self._log.add("listing", versions=versions)
                    served = [version for version in versions if not version["held"]]
                    operation: Operation | None = self._choose(served, own_tables, shards, lanes)
                    if self.trains_online and self._random.random() < ONLINE_SHARE:
                        operation = self._train(served)
                    if operation and self.trains_online and operation.kind == "publish":
                        copies = self._random.choice(([], *[["--min-copies=2"]] * 2, ["--min-copies=3"]))
                        operation.options += [f"--writer={self._name}", *copies]
                    if operation and self.rolls_out and self._random.random() < ROLLOUT_SHARE:
                        operation = self._roll_out(operation, versions, served[-1]["version"])
                    if self.erases and self._random.random() < ERASURE_SHARE:
                        tables = self._random.sample(sorted(served[-1]["tables"]), 2)
                        self._erase(tables, lifts=self._random.random() < LIFT_SHARE, calm=False)
                    if operation:
                        self._perform(operation, calm=False)

    def _listing(self) -> list[dict[str, Any]]:
        reply = self._service.ask("versions")
        return list(reply.json()) if reply.code == "ok" else []

    def _train(self, versions: list[dict[str, Any]]) -> Operation:
        """A delta to any tables, whatever others do to them, or now and then one table's rollback."""
        draw, served = self._random, versions[-1]["tables"]
        tables = draw.sample(sorted(served), draw.randint(1, 2))
        if draw.random() < TABLE_ROLLBACK_SHARE:
            return self._next(kind="rollback", to=draw.choice(versions)["version"], restored=tables[:1])
        changes = [self._patch(name, (served[name]["dim"], served[name]["dtype"])) for name in tables]
        base = versions[-1]["version"] if self._needs_base else None
        return self._next(changes=changes, options=[*ALLOW], base=base, parts=draw.choice((0, 0, 0, 2)))

    def _erase(self, tables: list[str], lifts: bool, calm: bool) -> bool:
        draw = self._random
        mode: Literal["erase", "lift"] = "lift" if lifts else "erase"
        changes = [Change(name, mode, TABLES[name].shapes[0], draw.getrandbits(63)) for name in tables]
        operation = self._next(kind="erase", changes=changes)
        self._scratch.mkdir(parents=True, exist_ok=True)
        words = ["--label", operation.key, *(["--lift"] if mode == "lift" else [])]
        for change in changes:
            file = self._scratch / change.table
            file.write_text(",".join(map(str, ids_of(change.table)[change.named()])))
            words.append(f"{change.table}=@{file}")
        self._log.add("operation", operation=dataclasses.asdict(operation))
        start, process = time.time(), self._service.begin("erase", *words)
        if not calm and draw.random() < SABOTAGE_SHARE:
            time.sleep(draw.uniform(0, self._usual_s))
            process.send_signal(draw.choice((signal.SIGKILL, signal.SIGINT)))
        reply = finish(process)
        told = {"key": operation.key, "start": start, "message": reply.err}
        if reply.code == "ok":
            self._confirmed.set()
            self._log.add("attempt", code="ok", version=reply.json()["version"], **told)
            return True
        self._log.add("attempt", code=reply.code, version=None, **told)
        if reply.code in UNCERTAIN and (version := self._find_erasure(operation.key)):
            # Nobody has been told that every reader has it, as a publish that returns would tell.
            self._log.add("attempt", code="ok", version=version, is_unconfirmed=True, **told)
        return False

    def _find_erasure(self, label: str) -> int | None:
        """An erasure has no retry key. Once its draft has ended, the history says how."""
        give_up = time.monotonic() + RESOLVE_PATIENCE_S
        suspects: set[str] | None = None  # the drafts with random keys that have been open ever since
        while time.monotonic() < give_up:
            reply = self._service.ask("status")
            if reply.code == "ok" and (status := reply.json())["leader"] and not status["awaited"]:
                keys = {each["key"] for each in status["drafts"] if "-" not in each["key"]}
                suspects = keys if suspects is None else suspects & keys
            if suspects == set() and (history := self._service.ask("history")).code == "ok":
                ends = [each for each in history.json() if each["detail"].endswith(f"({label})")]
                return next((int(each["version"]) for each in ends if each["version"]), None)
            time.sleep(0.5)
        self._log.add("trouble", rule="truthful", text=f"the outcome of {label} could not be learned")
        return None

    def _roll_out(self, usual: Operation, versions: list[dict[str, Any]], current: int) -> Operation | None:
        """Returns what to do in place of `usual`, unless it has done it."""
        draw = self._random
        held, pinned = (
            [each["version"] for each in versions if each.get(flag)] for flag in ("held", "pinned")
        )
        weights = {
            "hold": 4 * (usual.kind == "publish" and len(held) < MOST_KEPT),
            "promote": 3 * len(held),
            "misuse": len(held) / 2,
            "discard": len(held),
            "pin": 2 * (len(pinned) < MOST_KEPT),
            "unpin": len(pinned),
            "repin": len(pinned),
            "diff": 3,
            "side": 8 * self.owns_side_model,
            "drop side": 2 * self.owns_side_model,
        }
        match draw.choices(list(weights), list(weights.values()))[0]:
            case "hold":
                return dataclasses.replace(usual, hold=True)
            case "promote":
                return self._next(kind="promote", to=draw.choice(held), base=draw.choice((None, current)))
            case "misuse":  # which must be refused
                return self._next(kind="rollback", to=draw.choice(held))
            case "diff":  # mostly back to earlier rows, so that it undoes some deltas
                tables = draw.sample(list(TABLES), 2)
                changes = [self._last_replaced.get(table) or self._replace(table) for table in tables]
                return self._next(changes=changes, options=[*ALLOW, "--diff"], meta=self._metadata())
            case "side":
                return self._next_of_side_model()
            case "drop side":  # It is being read, so without force it is mostly refused.
                self.drop_side_model(force=draw.choice((False, True)))
            case "repin":  # which a late copy of the first command must not undo
                number = draw.choice(pinned)
                for action in ("unpin", "pin"):
                    self._retain(action, number, "--version", number)
            case action:
                number = draw.choice({"discard": held, "unpin": pinned}.get(action, [current, *held]))
                self._retain(action, number, "--version", number)
                if action == "discard" and usual.kind == "publish":  # which must be refused
                    return dataclasses.replace(usual, base=number)
        return None

    def _retain(self, action: str, version: int | None, *words: object) -> None:
        start = time.time()
        reply = self._service.ask(action, *words)
        self._log.add(
            "retention", action=action, version=version, start=start, code=reply.code, message=reply.err
        )

    def _next(self, **fields: Any) -> Operation:
        self._count += 1
        return Operation(f"{self._name}-{self._count}", model=self._service.model, **fields)

    def _next_of_side_model(self) -> Operation:
        changes = [self._replace(table) for table in SIDE_TABLES]
        return dataclasses.replace(self._next(changes=changes, options=[*ALLOW]), model=SIDE_MODEL)

    def _metadata(self) -> dict[str, str]:
        return {self._random.choice(METADATA_KEYS): f"{self._name} {self._count}"}

    def _any_number(self, versions: list[dict[str, Any]]) -> int:
        """Retained, retired, held, discarded, skipped, another model's, or yet to be made."""
        draw, newest = self._random, versions[-1]["version"]
        recent = draw.randint(max(1, newest - RECENT_NUMBERS), newest + 2)
        return int(draw.choice((draw.choice(versions)["version"], recent, recent, draw.randint(1, newest))))

    def _replace(self, table: str, shape: Shape | None = None) -> Change:
        shape = shape or self._random.choice(TABLES[table].shapes)
        return Change(table, "replace", shape, self._random.getrandbits(63))

    def _patch(self, table: str, shape: Shape) -> Change:
        draw, salt = self._random, self._random.getrandbits(63)
        if draw.random() < 0.1:
            return Change(table, "delete", shape, salt)
        return Change(table, "patch", shape, salt, keeps_ids=draw.random() < 0.5)

    def _choose(
        self, versions: list[dict[str, Any]], own_tables: list[str], shards: range, lane_counts: Sequence[int]
    ) -> Operation:
        draw = self._random
        served: dict[str, Shape] = {
            name: (table["dim"], table["dtype"]) for name, table in versions[-1]["tables"].items()
        }
        operation = self._next(options=[*ALLOW])
        tables = [table for table in TABLES if draw.random() < (0.8 if table in own_tables else 0.1)]
        tables = tables or own_tables[:1]
        weights = {"delta": 12, "replace": 3, "everything": 2, "season": 2, "rollback": 2, "rebalance": 3}
        weights |= {"again": 2 if self._last_changes else 0}
        (choice,) = draw.choices(list(weights), list(weights.values()))
        lanes = f"--lanes={draw.choice(lane_counts)}"
        if choice == "rollback":
            to = self._any_number(versions) if draw.random() < 0.4 else draw.choice(versions)["version"]
            return self._next(kind="rollback", to=to)
        if choice == "rebalance" and self.keeps_whole_lanes:
            count = [*whole_lanes(draw.choice(shards))] if shards else []
            return self._next(kind="rebalance", options=count)
        if choice == "rebalance":
            count = [f"--shards={draw.choice(shards)}"] if shards else []
            return self._next(kind="rebalance", options=[lanes, *count])
        if choice == "season" and PASSING_TABLE in served:
            operation.changes = [Change(PASSING_TABLE, "drop", served[PASSING_TABLE], 0)]
        elif choice == "season":
            operation.changes = [self._replace(PASSING_TABLE)]
        elif choice == "again":  # mostly changes no row, which must not use up the way back
            operation.changes = self._last_changes
        elif choice == "everything":
            operation.changes = [self._replace(table) for table in TABLES]
            operation.options += [] if self.keeps_whole_lanes else [lanes]
        elif choice == "delta" and (patched := [table for table in tables if table in served]):
            operation.changes = [self._patch(table, served[table]) for table in patched]
        else:
            operation.changes = [self._replace(table) for table in tables]
        if choice == "again" or draw.random() < 0.4:
            operation.meta = self._metadata()
        if draw.random() < 0.2:
            operation.base = self._any_number(versions)
        elif draw.random() < 0.3:  # After a rollback, no delta is accepted without one.
            operation.base = versions[-1]["version"]
        self._last_changes = operation.written()
        if operation.written() and draw.random() < 0.2:
            operation.parts = draw.randint(2, 3)
        return operation

    def _perform(self, operation: Operation, calm: bool) -> bool:
        shutil.rmtree(self._scratch, ignore_errors=True)
        for part in range(max(operation.parts, 1)):
            for change in operation.changes:
                change.write(self._scratch / str(part), part, max(operation.parts, 1))
        self._log.add("operation", operation=dataclasses.asdict(operation))
        self._is_retry = False
        code = self._attempt(operation, calm)
        self._is_retry = True
        if code == "ok" and self._random.random() < 0.1:
            self._attempt(operation, calm=True)  # must not apply twice
        elif code in UNCERTAIN or (code != "ok" and operation.parts):
            code = self._resolve(operation)
        shutil.rmtree(self._scratch, ignore_errors=True)
        self.published += code == "ok"
        self._last_replaced |= {each.table: each for each in operation.changes if each.mode == "replace"}
        return code == "ok"

    def _resolve(self, operation: Operation) -> str:
        if self._random.random() < 0.6 and self._attempt(operation, calm=False) == "ok":
            return "ok"
        give_up = time.monotonic() + RESOLVE_PATIENCE_S
        while time.monotonic() < give_up:
            code = self._cancel(operation)
            if code in ("ok", "not_found"):
                return "cancelled"
            if code == "conflict" and self._attempt(operation, calm=True) == "ok":
                return "ok"
            time.sleep(0.5)
        self._log.add("trouble", rule="truthful", text=f"the outcome of {operation.key} could not be learned")
        return "unknown_outcome"

    def _cancel(self, operation: Operation) -> str:
        start = time.time()
        reply = self._service.ask("draft cancel", *operation.names())
        self._log.add("cancel", key=operation.key, start=start, code=reply.code, message=reply.err)
        return reply.code

    def _attempt(self, operation: Operation, calm: bool) -> str:
        start = time.time()
        if operation.parts:
            reply = self._write_in_parts(operation, calm)
        else:
            folder = [self._scratch / "0", *self._types(operation)] if operation.written() else []
            reply = self._command(operation, calm, operation.kind, *operation.flags(), *folder)
        version = reply.json()["version"] if reply.code == "ok" else None
        self._needs_base = "--base" in reply.err
        if version:
            self.last_number = version
            self._confirmed.set()
        self._log.add(
            "attempt", key=operation.key, start=start, code=reply.code, version=version, message=reply.err
        )
        return reply.code

    @staticmethod
    def _types(operation: Operation) -> list[str]:
        untyped = [change for change in operation.written() if change.shape[1] == "bfloat16"]
        return [f"--dtype={change.table}=bfloat16" for change in untyped if change.mode != "delete"]

    def _write_in_parts(self, operation: Operation, calm: bool) -> Reply:
        tables = [f"{change.table}={change.shape[0]},{change.shape[1]}" for change in operation.written()]
        begun = self._service.ask("draft begin", *operation.flags(), "--parts", operation.parts, *tables)
        if begun.code != "ok":
            return begun
        for part in [] if begun.json()["published"] else range(operation.parts):
            words = [*operation.names(), "--part", part, *self._types(operation)]
            if "attempt" in begun.json():  # Earlier releases have none.
                words += ["--attempt", begun.json()["attempt"]]
            # Never in a retry, which the commit of the attempt before it may overtake.
            if not self._is_retry and (calm or self._random.random() < 0.5):
                spoiled = self._scratch / f"spoiled{part}"
                for change in operation.changes:
                    change.write(spoiled, part, operation.parts, spoiled=True)
                reply = self._command(operation, calm, "draft write", *words, spoiled)
                self._log.add("spoiled", key=operation.key, part=part, code=reply.code)
            words.append(self._scratch / str(part))
            written = self._command(operation, calm, "draft write", *words)
            if written.code != "ok":  # as a rank that is started again would
                written = self._service.ask("draft write", *words)
            if written.code != "ok":
                return written
        return self._command(operation, calm, "draft commit", *operation.names())

    def _command(self, operation: Operation, calm: bool, command: str, *words: object) -> Reply:
        start = time.monotonic()
        process = self._service.begin(command, *words)
        if not calm and self._random.random() < SABOTAGE_SHARE:
            self._sabotage(operation, process)
            return finish(process)
        reply = finish(process)
        self._usual_s = min(time.monotonic() - start, 2 * self._usual_s)
        return reply

    def _sabotage(self, operation: Operation, process: subprocess.Popen[str]) -> None:
        how = self._random.choice(SABOTAGE)
        moment = time.monotonic() + self._random.uniform(0, self._usual_s)
        # A cancel that overtook a retry would end only the attempt before it, and be confirmed all the same.
        if how == "cancel" and self._is_retry and not operation.parts:
            while process.poll() is None and not self._service.has_reached_leader(process):
                time.sleep(WATCH_INTERVAL_S)
        time.sleep(max(0, moment - time.monotonic()))
        if process.poll() is not None:
            return
        self._log.add("sabotage", key=operation.key, how=how)
        if how == "kill":
            process.kill()
        elif how == "interrupt":
            process.send_signal(signal.SIGINT)
        elif how == "cancel":
            self._cancel(operation)
        else:
            process.send_signal(signal.SIGSTOP)
            time.sleep(self._random.uniform(0, LONGEST_PAUSE_S))
            process.send_signal(signal.SIGCONT)
