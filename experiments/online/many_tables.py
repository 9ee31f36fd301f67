#!/usr/bin/env python3
"""many_tables.py SHEAF DIR DELTAS: five writers send a row for each of 500 tables, and 32 versions are kept.

Prints what each 20 deltas took, in time and in the servers' CPU.
"""

import collections
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

TABLES = 500
ROWS = 100
WRITERS = 5
LOT = 20


def save(folder: Path, ids: list[int]) -> Path:
    draw = np.random.default_rng()
    for table in range(TABLES):
        (folder / f"t{table}").mkdir(parents=True, exist_ok=True)
        np.save(folder / f"t{table}/ids.npy", np.array(ids, np.uint64))
        np.save(folder / f"t{table}/vectors.npy", draw.random((len(ids), 8), np.float32))
    return folder


def server_ms(cluster: Path) -> collections.Counter[str]:
    used: collections.Counter[str] = collections.Counter()
    for process in Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text().split("\0")
            if str(cluster / "config") in " ".join(words):
                used[words[1]] += 10 * sum(map(int, (process / "stat").read_text().split()[13:15]))
        except OSError:
            continue
    return used


def main(program: str, folder: Path, deltas: int) -> None:
    cluster = folder / "cluster"

    def sheaf(*words: object) -> None:
        subprocess.run([program, *map(str, words)], check=True, capture_output=True)

    sheaf("cluster", "up", "--dir", cluster, "--shards", 1, "--routers", 1)
    try:
        sheaf("publish", "--cluster", cluster, save(folder / "whole", list(range(ROWS))))
        sheaf("keep-versions", "--cluster", cluster, "--set", 32)
        for first in range(0, deltas, LOT):
            lot = [save(folder / f"delta{first + number}", [number]) for number in range(LOT)]
            before, began = server_ms(cluster), time.monotonic()
            with ThreadPoolExecutor(WRITERS) as writers:
                list(writers.map(lambda each: sheaf("publish", "--cluster", cluster, "--delta", each), lot))
            took, used = time.monotonic() - began, server_ms(cluster) - before
            each = {role: ms // LOT for role, ms in sorted(used.items())}
            print(f"to {first + LOT}: {LOT / took:.1f} a second; ms of CPU for each: {each}", flush=True)
    finally:
        sheaf("cluster", "down", "--dir", cluster)


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]).resolve(), int(sys.argv[3]))
