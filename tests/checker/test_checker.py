"""A short run of the checker, and proof that its checks can fail."""

import dataclasses
import json
import shutil
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest

from tests.checker import plant
from tests.checker.availability import Limits
from tests.checker.check import check
from tests.checker.disasters import FOREIGN_VERSION
from tests.checker.publishers import ALREADY_MADE, Operation
from tests.checker.record import PATHS, Code, EventLog, ReaderRecord, Record, Style
from tests.checker.service import PROGRAMS, ROOT
from tests.checker.workload import SIDE_MODEL, TABLES

FAULTS = 40
PUBLISHES = 12
# The run is paced by progress, not by the clock. A reader fails it only with no answer for this long.
LIMITS = Limits(stall_s=60, strict=False)


def run_checker(folder: Path, *options: str) -> Path:
    command = [sys.executable, "-m", "tests.checker", "run", str(folder), "--shards=2", "--readers=4"]
    command += [f"--stall-s={LIMITS.stall_s}", "--lenient", "--read-pause-us=40000", *options]
    done = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)
    assert done.returncode == 0, f"The record and the logs are in {folder}.\n{done.stdout}{done.stderr}"
    return folder


def can_cut_the_network() -> bool:
    faults = PROGRAMS / "sheaf-faults"
    return subprocess.run([faults, "enter", faults, "serve"], input=b"").returncode == 0


@pytest.fixture(scope="module")
def record(tmp_path_factory: pytest.TempPathFactory) -> Path:
    network = [] if can_cut_the_network() else ["--no-network"]
    return run_checker(
        tmp_path_factory.mktemp("record"), f"--faults={FAULTS}", f"--publishes={PUBLISHES}", *network
    )


def test_a_short_run_keeps_every_promise(record: Path) -> None:
    verdict = check([record], LIMITS)

    assert not verdict.broken, verdict.report()
    assert verdict.figures["faults"] >= FAULTS
    for exercised in (
        "lookups owed",
        *(f"IDs from a cache, {path}" for path in PATHS),
        "versions read in full",
    ):
        assert verdict.figures[exercised] > 0, verdict.report()


def test_the_short_run_has_network_faults(record: Path) -> None:
    if not can_cut_the_network():
        pytest.skip("NEEDS ROOT, so the checker ran without cuts, losses and delays")
    kinds = {fault["kind"].split(":")[0] for fault in Record([record]).events["fault"]}
    assert kinds & {"isolate", "cut one way", "split", "drop", "delay"}


def test_mixed_lookups_under_a_split_plan_keep_every_promise(tmp_path: Path) -> None:
    network = [] if can_cut_the_network() else ["--no-network"]
    verdict = check([run_checker(tmp_path, "--split", "--faults=15", "--publishes=5", *network)], LIMITS)

    assert verdict.figures["lookups answered under a split plan, auto"] > 0


def test_rollouts_on_sick_machines_keep_every_promise(tmp_path: Path) -> None:
    machines = ["--sick"] if can_cut_the_network() else ["--no-network"]
    options = ("--rollouts", "--faults=20", "--publishes=15", "--publish-pause-s=0.5", *machines)
    verdict = check([run_checker(tmp_path, *options)], LIMITS)

    assert verdict.figures["versions exported"] > 0, verdict.report()


def test_disasters_break_no_promise(tmp_path: Path) -> None:
    verdict = check([run_checker(tmp_path, "--disasters=1")], LIMITS)

    assert sum(name.startswith("disasters: ") for name in verdict.figures) == 4
    assert verdict.figures["new clients answered beside a foreign disk"] > 0


def test_live_operations_keep_every_promise_and_excuse_no_lookup(tmp_path: Path) -> None:
    folder = run_checker(tmp_path, "--operations=1")
    operations = {event["name"]: event for event in Record([folder]).events["operated"]}
    assert len(operations) == 9

    # A rolling restart touches every server, which in a run of faults would excuse any failure.
    restart = operations["rolling restart"]
    path = folder / "local-reader0-routers.reads"
    reader = ReaderRecord.load(path)
    starts = reader.reads["start_ns"] / 1e9
    during = (starts > restart["start"] + 1) & (starts < restart["start"] + 5)
    answered = reader.succeeded | (reader.reads["code"] == Code.UNKNOWN_TABLE)
    reader.reads["code"][during & answered] = Code.UNAVAILABLE
    reader.reads.tofile(path)
    assert check([folder], Limits(stall_s=2, strict=False)).broken["durable"]


@pytest.fixture
def forgery(record: Path, tmp_path: Path) -> Path:
    """A copy of the record to tamper with."""
    return shutil.copytree(record, tmp_path / "record", ignore=shutil.ignore_patterns("cluster"))


def test_answers_moved_to_the_version_before_are_caught(forgery: Path) -> None:
    path = forgery / "local-reader0-routers.reads"
    reader = ReaderRecord.load(path)
    reader.reads["version"][
        reader.succeeded & reader.of_style(Style.PATIENT) & (reader.reads["version"] > 1)
    ] -= 1
    reader.reads.tofile(path)

    assert check([forgery], LIMITS).broken.keys() >= {"exact", "missing", "never-older"}


def test_a_reader_that_is_never_answered_is_caught(forgery: Path) -> None:
    path = forgery / "local-reader1-direct.reads"
    reader = ReaderRecord.load(path)
    reader.reads["code"] = np.where(reader.succeeded, Code.UNAVAILABLE, reader.reads["code"])
    reader.reads.tofile(path)

    assert check([forgery], Limits(stall_s=0.5, strict=True)).broken.keys() >= {"durable", "available"}


def test_lookups_that_end_long_after_their_deadlines_are_caught(forgery: Path) -> None:
    path = forgery / "local-reader1-direct.reads"
    reader = ReaderRecord.load(path)
    reader.reads["end_ns"] += reader.reads["deadline_us"].astype(np.int64) * 1000 + 3 * 10**9
    reader.reads.tofile(path)

    assert check([forgery], Limits(stall_s=60, strict=True)).broken["punctual"]


def test_a_published_version_that_was_reported_as_failed_is_caught(forgery: Path) -> None:
    path = forgery / "local.events"
    events = [json.loads(line) for line in path.read_text().splitlines()]
    for event in events:
        if event["event"] == "attempt" and event["version"] == 1:
            event |= {"code": "unavailable", "version": None}
    path.write_text("".join(f"{json.dumps(event)}\n" for event in events))

    assert check([forgery], LIMITS).broken["truthful"]


def test_a_number_that_two_publishers_were_told_is_caught(forgery: Path) -> None:
    log = EventLog(forgery, "forged")
    log.add("operation", operation=dataclasses.asdict(Operation("twin", "rebalance")))
    log.add("attempt", key="twin", start=time.time(), code="ok", version=1, message="")

    assert check([forgery], LIMITS).broken["numbered"]


def test_an_answer_from_another_cluster_is_caught(forgery: Path) -> None:
    EventLog(forgery, "forged").add("foreign", version=FOREIGN_VERSION)
    path = forgery / "local-reader1-direct.reads"
    reader = ReaderRecord.load(path)
    reader.reads["version"][np.flatnonzero(reader.succeeded)[-1]] = FOREIGN_VERSION
    reader.reads.tofile(path)

    assert check([forgery], LIMITS).broken["foreign"]


def test_a_status_that_awaits_nodes_may_show_no_unpublished_version(forgery: Path) -> None:
    event = Record([forgery]).statuses()[-1]
    status = event["status"] | {"awaited": ["shard-0-0"], "retained": [FOREIGN_VERSION]}
    EventLog(forgery, "forged").add("status", start=event["start"], status=status)

    assert check([forgery], LIMITS).broken["truthful"]


@pytest.mark.parametrize("claim", [{"hold": True}, {"model": SIDE_MODEL}])
def test_a_version_that_readers_should_not_have_got_is_caught(
    forgery: Path, claim: dict[str, object]
) -> None:
    record = Record([forgery])
    reader = next(reader for reader in record.readers if "-reader" in reader.name)
    number = reader.reads["version"][reader.succeeded & reader.of_style(Style.PATIENT)].max()
    key = next(attempt["key"] for attempt in record.events["attempt"] if attempt["version"] == number)
    event = next(event for event in record.events["operation"] if event["operation"]["key"] == key)
    EventLog(forgery, "forged").add(
        "operation", time=event["time"] + 1e-3, operation=event["operation"] | claim
    )

    assert check([forgery], LIMITS).broken["apart"]


@pytest.mark.parametrize("unpinned", [False, True])
def test_a_version_that_retires_while_pinned_is_caught(forgery: Path, unpinned: bool) -> None:
    log, status = EventLog(forgery, "forged"), Record([forgery]).statuses()[-1]["status"]
    for action in ("pin", "unpin")[: 1 + unpinned]:
        log.add("retention", action=action, version=1, start=time.time(), code="ok")
    log.add("status", start=time.time(), status=status | {"retained": sorted(set(status["retained"]) - {1})})

    assert any("pinned" in text for text in check([forgery], LIMITS).examples["durable"]) != unpinned


def test_an_export_with_other_rows_is_caught(forgery: Path) -> None:
    EventLog(forgery, "forged").add("export", version=1, tables=dict.fromkeys(TABLES, 0))

    assert check([forgery], LIMITS).broken["exact"]


def test_a_publish_that_is_refused_in_full_health_is_caught(forgery: Path) -> None:
    EventLog(forgery, "forged").add(
        "attempt", key="late", start=time.time(), code="unavailable", version=None, message="refused late"
    )

    assert "refused late" in check([forgery], Limits(stall_s=60, strict=True)).examples["writable"][-1]


@pytest.mark.parametrize(
    ("is_retry", "after_begin", "excused"), [(False, False, False), (True, True, False), (True, False, True)]
)
def test_a_publish_outlives_a_cancel_only_as_a_retry_that_may_not_have_begun(
    forgery: Path, is_retry: bool, after_begin: bool, excused: bool
) -> None:
    first = next(event for event in Record([forgery]).events["attempt"] if event["version"] == 1)
    log, key, start = EventLog(forgery, "forged"), first["key"], first["start"]
    if is_retry:
        log.add("attempt", key=key, start=start - 2, time=start - 1, code="killed", version=None, message="")
    log.add("cancel", key=key, start=start + 0.001, code="ok", message="", after_begin=after_begin)

    assert ("truthful" not in check([forgery], LIMITS).broken) == excused


def test_a_retry_that_finds_a_cancelled_draft_published_is_caught(forgery: Path) -> None:
    first = next(event for event in Record([forgery]).events["attempt"] if event["version"] == 1)
    log, key, start = EventLog(forgery, "forged"), first["key"], first["start"]
    log.add("attempt", key=key, start=start - 2, time=start - 1, code="killed", version=None, message="")
    log.add("attempt", key=key, start=start, time=first["time"], code="ok", version=1, message=ALREADY_MADE)
    log.add("cancel", key=key, start=start + 0.001, code="ok", message="", after_begin=False)

    assert check([forgery], LIMITS).broken["truthful"]


@pytest.mark.parametrize("patch", sorted(plant.PATCHES.glob("*.patch")), ids=lambda patch: patch.stem)
def test_a_planted_bug_still_fits_the_source(patch: Path) -> None:
    plant.apply(patch, ROOT, "--dry-run")
