#!/usr/bin/env python3
"""Draws every switch of lone-lookup/exp.h afresh for each turn of one probe, and fits each one's effect.

factors.py edge=1 'rest=2000/rest=2000,grid=1' -- sheaf-bench run DIR --rates R --duration S --work-dir /WORK

A factor is off, or has one of the settings between its slashes. Only the differences between neighbouring
turns are fitted, so a machine's drift cancels.
"""

import contextlib
import mmap
import os
import random
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

TURN_S, SETTLE_S, LEAD_IN_S = 0.03, 0.012, 2


def processes(role: str, work: str) -> list[int]:
    found = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            text = path.read_text(errors="replace")
            if text.split("\0")[1:2] == [role] and work in text:
                found.append(int(path.parent.name))
    return found


def report(names: list[str], chosen: list[list[str]], costs: list[list[float]]) -> None:
    x = np.diff([[float(name in turn) for name in names] for turn in chosen], axis=0)
    y = np.diff(costs, axis=0)
    usual = np.abs(y[:, -1]) < np.quantile(np.abs(y[:, -1]), 0.97)
    x, y = x[usual], y[usual]
    effects = np.linalg.lstsq(x, y, rcond=None)[0]
    # Neighbouring differences share a turn, which adds up to a half to the variance.
    errors = np.sqrt(1.5 * np.diag(np.linalg.inv(x.T @ x))) * (y - x @ effects)[:, -1].std()
    print("latency, wakes in 100; us in rankers, routers, nodes, all:", *np.median(costs, axis=0).round())
    for name, effect, error in zip(names, effects, errors, strict=True):
        print(name, *(f"{each:+.0f}" for each in effect), f"({error:.0f})")


def main(factors: list[list[str]], command: list[str]) -> None:
    names = [name for factor in factors for name in factor]
    keys = sorted({word.split("=")[0] for name in names for word in name.split(",")})
    fixed = dict(word.split("=") for word in os.environ.get("FIXED", "").split())
    fd = os.open("/dev/shm", os.O_TMPFILE | os.O_RDWR)
    os.ftruncate(fd, 4096 + 16 * 2048)
    shared = mmap.mmap(fd, 0)

    def use(turn: list[str]) -> None:
        values = fixed | dict(word.split("=") for name in turn if name for word in name.split(","))
        for i, key in enumerate(sorted({*keys, *fixed})):
            shared[i * 32 : i * 32 + 32] = struct.pack("28si", key.encode(), int(values.get(key, -1)))

    use([])
    chosen, costs = [], []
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
            cpu = [sum(time.clock_gettime_ns((~pid << 3) | 2) for pid in pids) / 1e3 for pids in roles]
            counts = struct.unpack_from("256Q", shared, 4096)
            wakes = struct.unpack_from("Q", shared, 4096 + 3 * 2048)[0]
            return [sum(counts), sum(50 * i * n for i, n in enumerate(counts)), 100 * wakes, *cpu, sum(cpu)]

        time.sleep(LEAD_IN_S)
        while names and time.time() < end:
            chosen.append([random.choice(["", *factor]) for factor in factors])
            use(chosen[-1])
            time.sleep(SETTLE_S)
            before = read()
            time.sleep(TURN_S)
            lookups, *sums = (b - a for a, b in zip(before, read(), strict=True))
            costs.append([each / max(lookups, 1) for each in sums])
        bench.wait()
    if names:
        report(names, chosen, costs)


if __name__ == "__main__":
    split = sys.argv.index("--")
    main([word.split("/") for word in sys.argv[1:split]], sys.argv[split + 1 :])
