"""Counts the bytes that one node writes for a small delta, by file. Usage: count.py TABLES PINS"""

import collections
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from tests.scenarios.support import Cluster, new_rows

DELTAS = 6
tables, pins = map(int, sys.argv[1:])
names = [f"table{number}" for number in range(tables)]
with tempfile.TemporaryDirectory() as folder:
    cluster = Cluster(Path(folder))
    try:
        cluster.up("--shards", 1, "--routers", 0)
        cluster.configure({"controller": "retire_after_s = 1"})
        cluster.publish({name: new_rows(range(1000)) for name in names})

        def patch() -> int:
            return cluster.publish({name: new_rows(range(4)) for name in names}, "--delta")

        for _ in range(pins):
            cluster.ask("pin", "--version", patch()).json()
        for _ in range(3):
            patch()
        time.sleep(4)
        pid = cluster.processes()["shard-0-0"]["pid"]
        calls = "write,writev,pwrite64,pwritev"
        tracer = subprocess.Popen(f"strace -qq -ff -y -s0 -e {calls} -o {folder}/trace -p {pid}".split())
        time.sleep(1)
        for _ in range(DELTAS):
            patch()
            time.sleep(4)
        tracer.terminate()
        tracer.wait()
        written: collections.Counter[str] = collections.Counter()
        for trace in Path(folder).glob("trace.*"):
            for name, size in re.findall(r"(?m)/shard-0-0/([a-z.]+).* = (\d+)$", trace.read_text()):
                written[name] += int(size)
        print(tables, pins, {name: size // DELTAS for name, size in written.most_common()})
    finally:
        cluster.remove()
