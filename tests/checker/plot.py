"""The steps that disasters of every kind have in common."""

import random
from typing import Any, NoReturn

from tests.checker.nemesis import GaveUpError, Nemesis
from tests.checker.record import EventLog
from tests.checker.service import PATIENCE_S, eventually, version_of


class Plot:
    def __init__(self, nemesis: Nemesis, log: EventLog, seed: str) -> None:
        self._nemesis = nemesis
        self._cluster = nemesis.cluster
        self._log = log
        self._random = random.Random(seed)

    def _status(self) -> dict[str, Any]:
        return self._nemesis.observer.status() or {"version": 0, "models": [], "nodes": [], "foreign": []}

    def _await_publish(self, circumstances: str) -> None:
        """Waits for three new versions, since the first two may have been under way already."""
        seen: set[int] = set()

        def published() -> bool:
            seen.add(version_of(self._status(), self._cluster.model))
            return len(seen - {0}) > 3

        if not eventually(published):
            self._give_up("writable", f"nothing was published for {PATIENCE_S} s {circumstances}")

    def _check_awaited(self, lost: set[str]) -> None:
        recovery: dict[str, list[str]] = {"awaited": [], "witnesses": []}

        def has_a_catalog() -> bool:
            reply = self._cluster.ask("recover")
            recovery.update(reply.json() if reply.code == "ok" else {})
            return bool(recovery["witnesses"])

        eventually(has_a_catalog)
        if not (awaited := recovery["awaited"]):
            self._give_up("writable", "with every newer node away, `sheaf recover` awaits nobody")
        if present := set(awaited) - lost:
            self._give_up("writable", f"`sheaf recover` awaits {sorted(present)}, which are up and intact")

    def _give_up(self, rule: str, text: str) -> NoReturn:
        self._log.add("trouble", rule=rule, text=text)
        raise GaveUpError
