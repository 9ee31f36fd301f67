import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.bugs.support import StillBrokenError, must_hold
from tests.interfaces.test_hosts import build
from tests.scenarios.support import Cluster, new_rows


# Not strict: where the first set-up allocates depends on OpenSSL's release.
@pytest.mark.xfail(
    strict=False, raises=StillBrokenError, reason="OpenSSL's first set-up cannot survive a full heap"
)
def test_a_host_connects_once_a_shortage_during_its_first_connect_has_ended(
    cluster: Cluster, tmp_path: Path
) -> None:
    cluster.publish({"t": new_rows(range(10))})
    host = build(tmp_path / "host", Path(__file__).with_name("short_heap_host.c"))

    def exit_code(allocations: int) -> int:
        return subprocess.run([host, cluster.path / "client.toml", str(allocations)], check=False).returncode

    assert exit_code(10**9) == 0
    for allocations in range(100, 300, 5):
        must_hold(exit_code(allocations) == 0, f"a failure after {allocations} allocations")


def test_a_later_connect_survives_a_shortage_at_any_point(cluster: Cluster, tmp_path: Path) -> None:
    cluster.publish({"t": new_rows(range(10))})
    host = build(tmp_path / "host", Path(__file__).with_name("short_heap_host.c"))

    def exit_code(allocations: int) -> int:
        return subprocess.run(
            [host, cluster.path / "client.toml", str(allocations), "later"], check=False
        ).returncode

    with ThreadPoolExecutor(4) as pool:
        assert set(pool.map(exit_code, range(0, 24_000, 400))) == {0}
