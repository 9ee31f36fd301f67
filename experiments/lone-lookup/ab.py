#!/usr/bin/env python3
"""Lets the variants of exp.h take turns inside one probe, and compares their CPU with the first's.

ab.py base early=1 early=1,nopf=1 -- sheaf-bench run DIR --rates 17000 --duration 45 --work-dir /WORK ...
"""

import contextlib
import mmap
import os
import random
import statistics
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

TURN_S, SETTLE_S, LEAD_IN_S = 0.05, 0.01, 2


def processes(role: str, work: str) -> list[int]:
    found = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            text = path.read_text(errors="replace")
            if text.split("\0")[1:2] == [role] and work in text:
                found.append(int(path.parent.name))
    return found


def cpu_us(pids: list[int]) -> float:
    return sum(time.clock_gettime_ns((~pid << 3) | 2) for pid in pids) / 1e3


def main(names: list[str], command: list[str]) -> None:
    variants = {name: dict(word.split("=") for word in name.split(",") if "=" in word) for name in names}
    keys = sorted({key for variant in variants.values() for key in variant})
    fd = os.memfd_create("switches")
    os.ftruncate(fd, 4096 + 16 * 2048)
    shared = mmap.mmap(fd, 0)

    def use(name: str) -> None:
        for i, key in enumerate(keys):
            shared[i * 32 : i * 32 + 32] = struct.pack("28si", key.encode(), int(variants[name].get(key, -1)))

    use(names[0])
    costs: dict[str, list[list[float]]] = {name: [] for name in names}
    with tempfile.NamedTemporaryFile() as log:
        env = {**os.environ, "SHEAF_X": f"/proc/{os.getpid()}/fd/{fd}"}
        bench = subprocess.Popen(command, env=env, stderr=log)
        while b"offering" not in (text := Path(log.name).read_bytes()):
            if bench.poll() is not None:
                sys.exit(text.decode())
            time.sleep(0.05)
        end = time.time() + float(command[command.index("--duration") + 1])
        work = command[command.index("--work-dir") + 1]
        roles = [[bench.pid], processes("router", work), processes("shard", work)]

        def read() -> list[float]:
            return [sum(struct.unpack_from("256Q", shared, 4096)), *map(cpu_us, roles)]

        time.sleep(LEAD_IN_S)
        while time.time() + len(names) * (TURN_S + SETTLE_S) < end:
            for name in random.sample(names, len(names)):
                use(name)
                time.sleep(SETTLE_S)
                before = read()
                time.sleep(TURN_S)
                lookups, *cpu = (b - a for a, b in zip(before, read(), strict=True))
                costs[name].append([us / max(lookups, 1) for us in (*cpu, sum(cpu))])
        bench.wait()

    print("us a lookup in rankers, routers, nodes and all; the paired difference, and its standard error")
    for name, turns in costs.items():
        gaps = [turn[-1] - base[-1] for turn, base in zip(turns, costs[names[0]], strict=True)]
        low, middle, high = statistics.quantiles(gaps, n=4)
        medians = (f"{statistics.median(column):.0f}" for column in zip(*turns, strict=True))
        print(name, *medians, f"{middle:+.0f} ({0.93 * (high - low) / len(gaps) ** 0.5:.0f})")


if __name__ == "__main__":
    split = sys.argv.index("--")
    main(sys.argv[1:split], sys.argv[split + 1 :])
