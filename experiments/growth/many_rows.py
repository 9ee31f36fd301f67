"""Publish time and memory as the rows grow, on 60 shards x 1 replica.

Usage: python -m experiments.growth.many_rows PROGRAMS_FOLDER SCRATCH_FOLDER ROWS_FOLDER MILLIONS_OF_ROWS
"""

import shutil
import sys
import time
from pathlib import Path

import numpy as np

from bench.machines.meters import cpu_ms
from experiments.growth.costs import Cluster, show

TABLE_ROWS = 5_000_000
DIM = 32


def main() -> None:
    programs, scratch, rows = (Path(word).absolute() for word in sys.argv[1:4])
    millions = int(sys.argv[4])
    random = np.random.default_rng(1)
    first = rows / "table0"
    first.mkdir(parents=True)
    np.save(first / "ids.npy", random.integers(0, 2**64, TABLE_ROWS, np.uint64))
    np.save(first / "vectors.npy", random.integers(0, 2**16, (TABLE_ROWS, DIM), np.uint16).view(np.float16))
    for table in range(1, millions * 1_000_000 // TABLE_ROWS):  # tables share nothing in the store
        (rows / f"table{table}").mkdir()
        for file in first.iterdir():
            (rows / f"table{table}" / file.name).hardlink_to(file)

    scratch.mkdir()
    cluster = Cluster(programs, scratch)
    try:
        cluster.sheaf("cluster", "up", "--shards", 60, "--replicas", 1)
        before, start = cluster.by_role(cpu_ms), time.monotonic()
        cluster.sheaf("publish", rows)
        figures = {"s": round(time.monotonic() - start, 1), "CPU ms": cluster.by_role(cpu_ms) - before}
        memory = sum(node["memory_bytes"] for node in cluster.sheaf("status")["nodes"])
        show(f"{millions} million rows", figures | {"bytes": memory})
    finally:
        cluster.sheaf("cluster", "down")
        shutil.rmtree(scratch)
        shutil.rmtree(rows)


if __name__ == "__main__":
    main()
