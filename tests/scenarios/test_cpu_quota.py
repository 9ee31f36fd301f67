"""A shard node is shown a CPU quota that nothing enforces, so only its own pace keeps it inside."""

import os
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np

from tests.scenarios.namespaces import run_in_namespaces, set_up_namespaces
from tests.scenarios.support import Cluster

QUOTA_US, PERIOD_US = 10_000, 100_000
NODE = "shard-0-0"
ROWS = 1_500_000


def show_quota() -> None:
    mounts = [line.split() for line in Path("/proc/mounts").read_text().splitlines()]
    folder = Path(next(mount[1] for mount in mounts if mount[2] in ("cgroup", "cgroup2")))
    subprocess.run(["mount", "-t", "tmpfs", "none", folder], check=True)
    (folder / "cpu.max").write_text(f"{QUOTA_US} {PERIOD_US}")
    (folder / "cpu.cfs_quota_us").write_text(str(QUOTA_US))
    (folder / "cpu.cfs_period_us").write_text(str(PERIOD_US))


@contextmanager
def inside_quota(cluster: Cluster) -> Iterator[None]:
    """A busy machine only lowers the node's share."""

    def cpu_seconds() -> float:
        pid = cluster.processes()[NODE]["pid"]
        ticks = Path(f"/proc/{pid}/stat").read_text().split()[13:15] if pid else []
        return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")

    began, before = time.monotonic(), cpu_seconds()
    yield
    share = (cpu_seconds() - before) / (time.monotonic() - began)
    assert share < QUOTA_US / PERIOD_US, share


def main(scratch: Path) -> None:
    set_up_namespaces()
    show_quota()
    (table := scratch / "input" / "t").mkdir(parents=True)
    np.save(table / "ids.npy", np.arange(ROWS, dtype=np.uint64))
    np.save(table / "vectors.npy", np.random.default_rng(1).random((ROWS, 16), np.float32))
    cluster = Cluster(scratch)
    cluster.up("--shards", 1, "--routers", 0)
    with inside_quota(cluster):
        cluster.ask("publish", table.parent).json()
        cluster.await_health()
    for wipes in False, True:
        cluster.kill(NODE)
        if wipes:
            cluster.wipe(NODE)
        with inside_quota(cluster):
            cluster.up()
    cluster.remove()
    shutil.rmtree(table)


def test_a_publish_a_restart_and_a_repair_stay_inside_the_cpu_quota(tmp_path: Path) -> None:
    run_in_namespaces("tests.scenarios.test_cpu_quota", tmp_path)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
