"""An etcd member's memory and disk over many deltas of 40 tables, or many publishes of 256 parts.

Usage: etcd_growth.py SHEAF SCRATCH_DIR deltas|parts COUNT
"""

import json
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

SHEAF, SCRATCH, KIND, COUNT = sys.argv[1], Path(sys.argv[2]), sys.argv[3], int(sys.argv[4])
CLUSTER = SCRATCH / "cluster"
TABLES = [f"table{table:02}" for table in range(40)]
PARTS = 256


def sheaf(*words: object) -> str:
    return subprocess.run(
        [SHEAF, *map(str, words)], check=True, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
    ).stdout


def write(folder: Path, tables: list[str], first_id: int) -> Path:
    for table in tables:
        (folder / table).mkdir(parents=True, exist_ok=True)
        np.save(folder / table / "ids.npy", np.arange(first_id, first_id + 8, dtype=np.uint64))
        np.save(folder / table / "vectors.npy", np.random.default_rng().random((8, 4), np.float32))
    return folder


def delta(turn: int) -> None:
    table = TABLES[turn % len(TABLES)]
    sheaf("publish", "--cluster", CLUSTER, "--delta", write(SCRATCH / table, [table], 0))


def publish_in_parts(turn: int) -> None:
    draft = ("--cluster", CLUSTER, "--key", turn)
    sheaf("draft", "begin", *draft, "--parts", PARTS, *(f"{table}=4,float32" for table in TABLES))

    def send(part: int) -> None:
        sheaf("draft", "write", *draft, "--part", part, write(SCRATCH / f"part{part}", TABLES[:1], 8 * part))

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(send, range(1, PARTS)))
    sheaf("draft", "write", *draft, "--part", 0, SCRATCH / "all")
    sheaf("draft", "commit", *draft)


def report(turn: int, began: float) -> None:
    member = next(
        p for p in json.loads(sheaf("cluster", "ps", "--dir", CLUSTER, "--json")) if p["role"] == "etcd"
    )
    status = Path(f"/proc/{member['pid']}/status").read_text()
    memory = int(re.findall(r"VmRSS:\s*(\d+)", status)[0]) / 1000
    folder = next(path for path in CLUSTER.rglob(member["name"]) if (path / "member").is_dir())
    disk = sum(path.stat().st_size for path in folder.rglob("*") if path.is_file()) / 1e6
    database = (folder / "member/snap/db").stat().st_size / 1e6
    print(
        f"{turn:6} {time.monotonic() - began:5.0f} s: memory {memory:.0f} MB, disk {disk:.0f} MB, "
        f"of it the database {database:.1f} MB",
        flush=True,
    )


def main() -> None:
    sheaf("cluster", "up", "--dir", CLUSTER, "--shards", 1, "--routers", 0, "--insecure")
    try:
        sheaf("publish", "--cluster", CLUSTER, write(SCRATCH / "all", TABLES, 0))
        began = time.monotonic()
        for turn in range(1, COUNT + 1):
            (delta if KIND == "deltas" else publish_in_parts)(turn)
            if turn % max(1, COUNT // 10) == 0:
                report(turn, began)
    finally:
        sheaf("cluster", "down", "--dir", CLUSTER)


main()
