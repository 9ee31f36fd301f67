"""One of each drill."""

from pathlib import Path

from tests.checker.record import PATHS
from tests.checker.short_runs import own_up_if_without_root, run_checker


def test_drills_break_no_promise(tmp_path: Path) -> None:
    figures = run_checker(tmp_path, "--drills")

    assert {"drills: unserved base", "drills: crash at a confirmation"} <= figures.keys()
    assert "drills: rewritten parts" in figures
    assert figures["parts written twice"] >= 2
    assert all(figures[f"stale answers that were marked, {path}"] > 0 for path in PATHS)
    assert figures["answers with removed rows that were marked"] > 0
    own_up_if_without_root("late answers")
    assert "drills: late answers" in figures
