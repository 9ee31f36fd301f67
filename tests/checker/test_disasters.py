"""One of each disaster that restarts only some servers, or loses etcd."""

from pathlib import Path

from tests.checker.short_runs import run_checker


def test_disasters_break_no_promise_and_need_no_administrator(tmp_path: Path) -> None:
    figures = run_checker(tmp_path, "--disasters=1", "--only=^(?!cold start|restore)")

    assert sum(name.startswith("disasters: ") for name in figures) == 4
    assert figures["new clients answered amid a disaster"] > 0
    assert "losses of most witnesses accepted" not in figures
