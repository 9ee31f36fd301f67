"""journal/a-deltas-writes.md"""

import contextlib
from pathlib import Path

import pytest

from tests.bugs.support import StillBrokenError, must_hold
from tests.scenarios.support import Cluster, new_rows


def contents(folder: Path) -> dict[Path, bytes]:
    found = {}
    for file in folder.iterdir():
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            found[file] = file.read_bytes()
    return found


def bytes_rewritten(before: dict[Path, bytes], after: dict[Path, bytes]) -> int:
    """Of the files that were there before, and did not merely grow."""
    return sum(len(new) for file, new in after.items() if not new.startswith(before.get(file, b"")))


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="a witness writes its record whole")
def test_pins_do_not_multiply_what_a_small_delta_writes(unstarted: Cluster) -> None:
    cluster, names = unstarted, [f"table{number}" for number in range(40)]
    cluster.up("--shards", 1, "--routers", 0)
    cluster.publish({name: new_rows(range(100)) for name in names})
    folder, sizes = cluster.data("shard-0-0"), []
    for _ in range(15):
        before = contents(folder)
        assert before
        version = cluster.publish({name: new_rows(range(4)) for name in names}, "--delta")
        cluster.ask("pin", "--version", version).json()
        sizes.append(bytes_rewritten(before, contents(folder)))
    must_hold(min(sizes[-3:]) <= 2 * min(sizes[:3]), sizes)
