"""One round of the live operations."""

from pathlib import Path

from tests.checker.short_runs import NAMED, run_checker


def test_live_operations_keep_every_promise_and_fail_no_lookup(tmp_path: Path) -> None:
    figures = run_checker(tmp_path, "--operations=1", NAMED)

    assert sum(name.startswith("operations: ") for name in figures) == 9
    assert figures["lookups owed"] > 0
    assert figures["answers that had to be fresh, model ctr"] > 0
    assert figures["answers while all was well"] > 0
