"""Held and pinned versions, and models, stay until they are let go. A refused command changes nothing."""

import math

from tests.checker.history import History, Version
from tests.checker.publishers import UNCERTAIN
from tests.checker.record import Event, Record, clock_text
from tests.checker.verdict import Verdict
from tests.checker.workload import SIDE_MODEL


def unrefused(record: Record, action: str, version: int | None = None) -> list[Event]:
    """The commands that took effect, or may have."""
    return [
        command
        for command in record.events["retention"]
        if (command["action"], command["version"]) == (action, version)
        and command["code"] in ("ok", *UNCERTAIN)
    ]


def dropped_at(record: Record, version: Version) -> float:
    """The earliest that this version of the side model can have been dropped, or infinity."""
    drops = unrefused(record, "drop-model")
    return min(
        (drop["start"] for drop in drops if drop["time"] > version.begun or drop["code"] != "ok"),
        default=math.inf,
    )


def check_retention(record: Record, history: History, verdict: Verdict) -> None:
    for command in record.events["retention"]:
        verdict.figures[f"versions told to {command['action']}: {command['code']}"] += 1

    def require(number: int, why: str, since: float, ends: list[float]) -> None:
        until = min(ends, default=math.inf)
        for event in statuses:
            if since < event["start"] and event["time"] < until:
                verdict.figures[f"statuses that owed a {why} version"] += 1
                if number not in event["status"]["retained"]:
                    when = clock_text(event["start"])
                    verdict.violation("durable", f"at {when} version {number} is gone, though it is {why}")
                    return

    statuses = record.statuses()
    published = {version.key for version in history.versions.values()}
    promotions = [event for event in record.events["operation"] if event["operation"]["key"] in published]
    for number, version in history.versions.items():
        if version.held:
            ends = [discard["start"] for discard in unrefused(record, "discard", number)]
            ends += [event["time"] for event in promotions if event["operation"]["to"] == number]
            require(number, "held", version.confirmed, ends)
        if version.model == SIDE_MODEL:
            ends = [dropped_at(record, version)]
            ends += [later.begun for later in history.served(SIDE_MODEL) if later.number > number]
            require(number, "current", version.confirmed, ends)
        for pin in unrefused(record, "pin", number):
            if pin["code"] == "ok":  # It also ends the doubt about every unpin before it.
                unpins = unrefused(record, "unpin", number)
                require(
                    number,
                    "pinned",
                    pin["time"],
                    [each["start"] for each in unpins if each["time"] > pin["start"]],
                )
    _check_pins_were_asked_for(record, verdict)


def _check_pins_were_asked_for(record: Record, verdict: Verdict) -> None:
    for listing in record.events["listing"]:
        for number in (shown["version"] for shown in listing["versions"] if shown.get("pinned")):
            if all(pin["start"] > listing["time"] for pin in unrefused(record, "pin", number)):
                when = clock_text(listing["time"])
                verdict.violation(
                    "truthful", f"at {when} version {number} is pinned, though no pin was accepted"
                )
