"""Checks a record. It needs no cluster."""

from collections.abc import Sequence
from pathlib import Path

from tests.checker.answers import check_answers
from tests.checker.availability import Limits, check_availability
from tests.checker.freshness import check_confidence, check_freshness
from tests.checker.history import History
from tests.checker.obligations import Obligations
from tests.checker.record import Record, clock_text
from tests.checker.retention import check_retention
from tests.checker.service import PATIENCE_S
from tests.checker.verdict import Verdict


def check(folders: Sequence[Path], limits: Limits) -> Verdict:
    record = Record(folders)
    verdict = Verdict()
    for trouble in record.events["trouble"]:
        verdict.violation(trouble["rule"], f"at {clock_text(trouble['time'])} {trouble['text']}")
    history = History(record, verdict)
    check_answers(record, history, verdict)
    check_retention(record, history, verdict)
    obligations = Obligations(record, limits.skew_s, limits.busy)
    check_availability(record, history, obligations, limits, verdict)
    check_freshness(record, history, limits.skew_s, verdict)
    check_confidence(record, obligations, verdict)

    verdict.figures["faults"] = len(record.events["fault"])
    for fault in record.events["fault"]:
        verdict.figures[f"faults: {fault['kind'].split(':')[0]}"] += 1
    for _ in record.events["accepted"]:
        verdict.figures["losses of most witnesses accepted"] += 1
    for disaster in record.events["disaster"]:
        verdict.figures[f"disasters: {disaster['kind']}"] += 1
    for drill in record.events["drill"]:
        verdict.figures[f"drills: {drill['name']}"] += 1
    for operation in record.events["operated"]:
        verdict.figures[f"operations: {operation['name']}"] += 1
        took_s = operation["time"] - operation["start"]
        if operation["name"] == "rolling restart" and took_s > PATIENCE_S and not limits.busy:
            verdict.violation("operates", f"a rolling restart took {took_s:.0f} s")
    for sabotage in record.events["sabotage"]:
        verdict.figures[f"publishers sabotaged: {sabotage['how']}"] += 1
    verdict.figures["stalls of the machine"] = len(obligations.seen_stalls)
    verdict.figures["parts written twice"] = sum(part["code"] == "ok" for part in record.events["spoiled"])
    verdict.figures["stalls of the machine, ms"] = round(
        1000 * sum(end - start for start, end in obligations.seen_stalls)
    )
    waits = [healed["time"] - healed["start"] for healed in record.events["healed"]]
    verdict.figures["longest time to heal, ms"] = round(1000 * max(waits, default=0))
    if not verdict.broken and verdict.figures["lookups answered"] == 0:
        verdict.violation("durable", "the record has no answered lookup")
    return verdict
