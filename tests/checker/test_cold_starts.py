"""One of each cold start and restore."""

from pathlib import Path

from tests.checker.short_runs import run_checker


def test_cold_starts_and_restores_break_no_promise(tmp_path: Path) -> None:
    figures = run_checker(tmp_path, "--disasters=1", "--only=^(cold start|restore)")

    assert sum(name.startswith("disasters: ") for name in figures) == 4
    assert figures["stale answers that were marked, direct"] > 0
