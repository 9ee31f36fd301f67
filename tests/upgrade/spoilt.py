"""Has cb1553f8 spoil a version on every replica, and upgrades: python -m tests.upgrade.spoilt FOLDER"""

import contextlib
import re
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

import sheaf
from tests.checker.service import ROOT, eventually
from tests.scenarios.support import Cluster, replicas

OLD = ROOT / "build/cb1553f8/build/release/sheaf"
NODES = replicas(0)
ROWS, WIDTH = 500_000, 64
SMALL = [f"small_{letter}" for letter in "abcde"]
FINDING = "do not match their digest"


def manage_with_old(cluster: Cluster, *words: str, open_files: int = 4096) -> None:
    """A node that cannot load all its copies does not become ready."""
    command = ["prlimit", f"--nofile={open_files}", str(OLD), "cluster", *words, "--dir", str(cluster.path)]
    with contextlib.suppress(subprocess.TimeoutExpired):
        subprocess.run(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, timeout=20, check=False)


def await_compaction(cluster: Cluster) -> None:
    def is_quiet() -> bool:
        before = set(cluster.path.glob("data/*/segment-*"))
        time.sleep(4)
        return before == set(cluster.path.glob("data/*/segment-*"))

    assert eventually(is_quiet)


def spoil(cluster: Cluster) -> int:
    """Returns a pinned version, whose deletes are then only in the nodes' memory."""

    def publish(names: list[str], ids: range, byte: int, deleted: range | None = None) -> int:
        table = np.array(ids, np.uint64), np.full((len(ids), WIDTH), byte, np.uint8)
        gone = {name: np.array(deleted, np.uint64) for name in names if deleted}
        return sheaf.publish(
            cluster.path, dict.fromkeys(names, table), delta=deleted is not None, deleted=gone
        )

    manage_with_old(cluster, "up", "--shards", "1", "--routers", "0")
    controllers = cluster.names("controller")
    cluster.kill(*controllers)
    for file in map(cluster.config, controllers):
        file.write_text(f"{file.read_text()}retire_after_s = 1\n")
    manage_with_old(cluster, "start", *controllers)

    publish(SMALL, range(100), 1)
    for row in range(28):  # so many files that the pinned version will not load
        for name in SMALL:
            publish([name], range(row, row + 1), 2, range(0))
    publish(["t"], range(ROWS), 1)
    pinned = publish(["t"], range(0), 2, range(ROWS // 100))
    cluster.ask("pin", "--version", pinned).json()
    publish(SMALL, range(100), 3)
    changing = range(ROWS * 6 // 10, ROWS)
    publish(["t"], changing, 4, range(10_000, 10_100))
    publish(["t"], range(40_000, 40_100), 5, range(0))
    for open_files in 128, 4096:
        await_compaction(cluster)
        manage_with_old(cluster, "stop", *NODES)
        manage_with_old(cluster, "start", *NODES, open_files=open_files)
    await_compaction(cluster)
    for byte in 6, 7, 8:
        publish(["t"], changing, byte, range(0))
    await_compaction(cluster)
    return pinned


def findings(cluster: Cluster, name: str) -> list[str]:
    log = (cluster.path / "logs" / f"{name}.log").read_text()
    return re.findall(FINDING, log.split("listens on")[-1])


def main(folder: Path) -> None:
    cluster = Cluster(folder)
    try:
        pinned = spoil(cluster)
        for name in NODES:
            cluster.manage("stop", name).json()
            cluster.start(name)
            cluster.await_health()
            assert findings(cluster, name), f"the old release did not spoil {name}"
        cluster.kill(*NODES)
        cluster.start(*NODES)
        cluster.await_health()
        assert not any(findings(cluster, name) for name in NODES)
        sheaf.rollback(cluster.path, pinned)
        answer = cluster.lookup({"t": [0, 10_000, ROWS - 1]}, "--deadline-ms", 20_000).json()
        assert [row.get("hex") for row in answer["tables"]["t"]] == [None, "01" * WIDTH, "01" * WIDTH]
    finally:
        cluster.remove()
    print("== spoilt: ok")


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve())
