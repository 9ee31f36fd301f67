"""Short runs under faults, and proof that the checks of answers can fail."""

import shutil
from pathlib import Path

import numpy as np
import pytest

from tests.checker import plant
from tests.checker.check import check
from tests.checker.record import GRPC, PATHS, ReaderRecord, Record, Style
from tests.checker.service import ROOT
from tests.checker.short_runs import LIMITS, NAMED, has_root, own_up_if_without_root, run_checker
from tests.checker.workload import requests

FAULTS = 40
PUBLISHES = 12


@pytest.fixture(scope="module")
def record(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return tmp_path_factory.mktemp("record")


@pytest.fixture(scope="module")
def figures(record: Path) -> dict[str, int]:
    return run_checker(record, f"--faults={FAULTS}", f"--publishes={PUBLISHES}")


def test_a_short_run_keeps_every_promise(record: Path, figures: dict[str, int]) -> None:
    assert figures["faults"] >= FAULTS
    for exercised in (
        "lookups owed",
        *(f"IDs from a cache, {path}" for path in PATHS),
        "versions read in full",
    ):
        assert figures[exercised] > 0, figures
    own_up_if_without_root("cuts, losses and delays")
    kinds = {fault["kind"].split(":")[0] for fault in Record([record]).events["fault"]}
    assert kinds & {"isolate", "cut one way", "split", "drop", "delay"}


def test_mixed_lookups_under_a_split_plan_keep_every_promise(tmp_path: Path) -> None:
    figures = run_checker(tmp_path, "--split", NAMED, "--faults=15", "--publishes=5")

    assert figures["lookups answered under a split plan, auto"] > 0
    own_up_if_without_root("cuts, losses and delays")


def test_whole_lanes_that_come_and_go_keep_every_promise(tmp_path: Path) -> None:
    figures = run_checker(tmp_path, "--whole-lanes", "--faults=15", "--publishes=10")

    assert figures["lookups answered under whole lanes, auto"] > 0
    own_up_if_without_root("cuts, losses and delays")


def test_rollouts_on_sick_machines_keep_every_promise(tmp_path: Path) -> None:
    options = ("--rollouts", "--faults=20", "--publishes=15", "--publish-pause-s=0.5")
    figures = run_checker(tmp_path, *options, *(["--sick"] if has_root() else []))

    assert figures["versions exported"] > 0, figures
    own_up_if_without_root("network faults, wrong clocks and full disks")


def test_erased_rows_stay_out_through_faults(tmp_path: Path) -> None:
    options = (
        "--erasures",
        "--online",
        "--rollouts",
        "--faults=12",
        "--publishes=8",
        "--publish-pause-s=0.3",
    )
    figures = run_checker(tmp_path, *options)

    assert figures["tables that lost erased rows: publish"] > 0, figures
    own_up_if_without_root("cuts, losses and delays")


@pytest.fixture
def forgery(record: Path, figures: dict[str, int], tmp_path: Path) -> Path:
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


def test_the_highest_bit_of_a_fingerprint_counts_for_both_kinds_of_reader(forgery: Path) -> None:
    names = ("local-reader1-direct", f"local-reader-{GRPC}")
    for name in names:
        reader = ReaderRecord.load(forgery / f"{name}.reads")
        details = bytearray(reader.details)
        for read in np.unique(reader.reads[["detail", "request"]][reader.succeeded])[:20]:
            details[read["detail"] + 4 + 8 * len(requests()[read["request"]]) + 7] ^= 0x80
        (forgery / f"{name}.details").write_bytes(details)

    findings = " ".join(check([forgery], LIMITS).examples["exact"])
    assert all(name in findings for name in names)


@pytest.mark.parametrize("patch", sorted(plant.PATCHES.glob("*.patch")), ids=lambda patch: patch.stem)
def test_a_planted_bug_still_fits_the_source(patch: Path) -> None:
    plant.apply(patch, ROOT, "--dry-run")
