"""Gives each server of a local cluster a wall clock of its own, and each shard node a disk that can fill."""

import os
import shutil
import subprocess

import numpy as np

from tests.checker.service import PROGRAMS, LocalCluster

ROOMY_BYTES = 2 << 30
PAGE_BYTES = 4096


class Machines:
    """Needs a mount namespace of its own, and a cluster with no rows yet. It restarts the servers."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._full: set[str] = set()
        self._nodes = cluster.names("shard")
        servers = cluster.names("shard", "router", "controller")
        self._skews = {
            name: np.memmap(cluster.config(name).with_suffix(".clock"), np.int64, "w+", shape=1)
            for name in servers
        }
        cluster.kill(*servers)
        for name in self._nodes:
            cluster.back_up(name)
            subprocess.run(["mount", "-t", "tmpfs", name, cluster.data(name)], check=True)
            self.free_disk(name)
            cluster.restore(name)
        os.environ["LD_PRELOAD"] = str(PROGRAMS / "sheaf-checker-clock.so")
        cluster.start(*servers)

    def close(self) -> None:
        for name in self._nodes:
            subprocess.run(["umount", "--lazy", self._cluster.data(name)], check=True)

    def clocks(self) -> list[str]:
        return list(self._skews)

    def skew_clock(self, name: str, seconds: int) -> None:
        self._skews[name][0] = seconds

    def fill_disk(self, name: str, free_bytes: int) -> None:
        self._full.add(name)
        # The kernel refuses a size that the node has outgrown meanwhile.
        while not self._resize(name, shutil.disk_usage(self._cluster.data(name)).used + free_bytes):
            pass

    def free_disk(self, name: str) -> None:
        self._full.discard(name)
        if not self._resize(name, ROOMY_BYTES):
            raise RuntimeError(f"cannot resize the disk of {name}")

    def mend(self) -> None:
        for name in self._skews:
            self.skew_clock(name, 0)
        for name in sorted(self._full):
            self.free_disk(name)

    def _resize(self, name: str, size: int) -> bool:
        command = ["mount", "-o", f"remount,size={max(size, PAGE_BYTES)}", str(self._cluster.data(name))]
        return subprocess.run(command, check=False, capture_output=True).returncode == 0
