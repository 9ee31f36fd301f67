"""What a small delta, and the retirement that follows, cost an idle cluster's threads in CPU time.

Usage: delta_cpu.py SHEAF CLUSTER_DIR SCRATCH_DIR
"""

import collections
import contextlib
import json
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

SHEAF, CLUSTER, SCRATCH = sys.argv[1:]
ROUNDS = 4
SECONDS = 4.0


def sheaf(*words: str) -> str:
    return subprocess.run([SHEAF, *words], check=True, capture_output=True, text=True).stdout


def publish(*flags: str) -> None:
    for table in range(40):
        folder = Path(SCRATCH) / f"table{table:02}"
        folder.mkdir(parents=True, exist_ok=True)
        np.save(folder / "ids.npy", np.arange(600, dtype=np.uint64))
        np.save(folder / "vectors.npy", np.random.default_rng().random((600, 4), np.float32))
    sheaf("publish", "--cluster", CLUSTER, *flags, SCRATCH)


def cpu_us(processes: list[dict[str, str]]) -> collections.Counter[str]:
    spent: collections.Counter[str] = collections.Counter()
    for process in processes:
        for task in Path(f"/proc/{process['pid']}/task").iterdir():
            with contextlib.suppress(FileNotFoundError):  # a thread may end
                name = f"{process['role']}/{(task / 'comm').read_text().strip()}"
                spent[name] += int((task / "schedstat").read_text().split()[0]) // 1000
    return spent


def main() -> None:
    processes = [
        p for p in json.loads(sheaf("cluster", "ps", "--dir", CLUSTER, "--json")) if p["role"] != "etcd"
    ]
    publish()
    time.sleep(11)  # for what was to retire already
    marks = [(time.monotonic(), cpu_us(processes))]
    time.sleep(SECONDS)
    marks.append((time.monotonic(), cpu_us(processes)))
    for _ in range(ROUNDS):
        publish("--delta")
        time.sleep(SECONDS)
    time.sleep(11)
    marks.append((time.monotonic(), cpu_us(processes)))
    (t0, a), (t1, b), (t2, c) = marks
    for name in sorted(c):
        idle = (b[name] - a[name]) / (t1 - t0) / 1000
        delta = ((c[name] - b[name]) / 1000 - idle * (t2 - t1)) / ROUNDS
        if max(idle, delta) >= 2:
            print(f"{name:32} idle {idle:6.1f} ms/s   a delta {delta:7.1f} ms")


main()
