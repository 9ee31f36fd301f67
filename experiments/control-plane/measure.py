"""Measures what the control plane itself costs: publishes of almost no rows, calm and under faults.

Usage: measure.py SHEAF_PROGRAM SCRATCH_FOLDER SHARDS
"""

import json
import os
import shutil
import signal
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

TABLES = 40
ROWS = 1000
IDLE_S = 10


class Cluster:
    def __init__(self, program: str, scratch: Path) -> None:
        self.program = program
        self.folder = str(scratch / "cluster")
        self.rows = scratch / "rows"
        for table in range(TABLES):
            (self.rows / f"table_{table}").mkdir(parents=True)
            np.save(self.rows / f"table_{table}" / "vectors.npy", np.ones((ROWS, 4), np.float32))

    def manage(self, *words: str) -> str:
        command = [self.program, "cluster", *words, "--dir", self.folder]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def ask(self, *words: str) -> Any:
        command = [self.program, *words, "--cluster", self.folder, "--json"]
        return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)

    def processes(self) -> dict[str, Any]:
        return {process["name"]: process for process in json.loads(self.manage("ps", "--json"))}

    def leader(self) -> Any:
        return self.processes()[self.ask("status")["leader"]]

    def replica(self) -> Any:
        return next(process for process in self.processes().values() if process["role"] == "shard")

    def publish(self) -> None:
        self.ask("publish", str(self.rows))

    def heal(self) -> None:
        self.manage("up")
        while self.ask("status")["under_replicated"]:
            time.sleep(0.2)


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def timed(action: Callable[[], object]) -> float:
    start = time.monotonic()
    action()
    return time.monotonic() - start


def report(name: str, seconds: list[float]) -> None:
    print(
        f"{name}: {statistics.median(seconds):.2f} s ({min(seconds):.2f} to {max(seconds):.2f})", flush=True
    )


def publish_after_killing(cluster: Cluster, victim: Callable[[], Any], wait_s: float) -> float:
    os.kill(victim()["pid"], signal.SIGKILL)
    time.sleep(wait_s)
    seconds = timed(cluster.publish)
    cluster.heal()
    return seconds


def measure(cluster: Cluster) -> None:
    leader = cluster.leader()["pid"]
    before = cpu_seconds(leader)
    report("publish", [timed(cluster.publish) for _ in range(10)])
    print(f"leader's CPU for each publish: {(cpu_seconds(leader) - before) / 10:.3f} s")
    report("rollback", [timed(lambda: cluster.ask("rollback", "--to", "10")) for _ in range(5)])

    time.sleep(IDLE_S + 2)  # Old versions retire.
    before = cpu_seconds(leader)
    time.sleep(IDLE_S)
    print(f"idle leader: {(cpu_seconds(leader) - before) / IDLE_S:.1%} of a core")

    for name, victim, wait_s in [
        ("a replica died 3 s before", cluster.replica, 3),
        ("a replica has just died", cluster.replica, 0),
        ("the leader has just died", cluster.leader, 0),
    ]:
        report(f"publish, {name}", [publish_after_killing(cluster, victim, wait_s) for _ in range(3)])


def main() -> None:
    program, scratch, shards = sys.argv[1], Path(sys.argv[2]), sys.argv[3]
    scratch.mkdir()
    cluster = Cluster(program, scratch)
    try:
        cluster.manage("up", "--shards", shards, "--routers", "0")
        measure(cluster)
    finally:
        cluster.manage("down")
    shutil.rmtree(scratch)


if __name__ == "__main__":
    main()
