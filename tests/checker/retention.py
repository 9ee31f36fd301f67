"""Held and pinned versions stay until somebody lets them go."""

from tests.checker.history import History
from tests.checker.record import Event, Record, clock_text
from tests.checker.verdict import Verdict


def check_retention(record: Record, history: History, verdict: Verdict) -> None:
    changes = record.events["retention"]
    for change in changes:
        verdict.figures[f"versions told to {change['action']}: {change['code']}"] += 1

    def of(action: str, number: int) -> list[Event]:
        return [change for change in changes if (change["action"], change["version"]) == (action, number)]

    def require(number: int, why: str, since: float, ends: list[float]) -> None:
        until = min(ends, default=float("inf"))
        for event in statuses:
            if since < event["start"] and event["time"] < until:
                verdict.figures[f"statuses that owed a {why} version"] += 1
                if number not in event["status"]["retained"]:
                    when = clock_text(event["start"])
                    verdict.violation("durable", f"at {when} version {number} is gone, though it is {why}")
                    return

    statuses = record.statuses()
    for number, version in history.versions.items():
        if version.held:
            ends = [discard["start"] for discard in of("discard", number)]
            ends += [
                event["time"] for event in record.events["operation"] if event["operation"]["to"] == number
            ]
            require(number, "held", version.confirmed, ends)
        for pin in of("pin", number):
            # An unpin that got no answer may yet take effect.
            later = [
                each for each in of("unpin", number) if each["time"] > pin["start"] or each["code"] != "ok"
            ]
            if pin["code"] == "ok":
                require(number, "pinned", pin["time"], [unpin["start"] for unpin in later])
