#!/usr/bin/env python3
"""take_turns.py 'VARIANT ...' TURN_S DUMP FLAG ..., in a build with cycle.patch, on cores 0 to 23.

Variants, such as `0=0` or `1=3000,13=1`, take turns in shuffled order through one `sheaf-bench run FLAG ...`.
It prints each one's CPU, latency and misses, with those of routers' pauses and of publishes apart.
"""

import ctypes
import mmap
import os
import random
import re
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

CORES = 24
SETTLE_S = 0.02
LOADERS_NICENESS = 30  # This knob acts from outside. 20 means the idle class.
SCHED_SETATTR = 314


def busy_us() -> list[float]:
    idle = [Path(f"/sys/devices/system/cpu/cpu{core}/cpuidle/state1/time") for core in range(CORES)]
    return [time.monotonic() * 1e6 - int(path.read_text()) for path in idle]


def find_loaders() -> list[int]:
    listing = subprocess.check_output(["ps", "-eLo", "tid,psr,comm"], text=True).splitlines()[1:]
    rows = [line.split() for line in listing]
    return [int(row[0]) for row in rows if int(row[1]) < CORES and row[2] in {"store", "bulk"}]


def renice(threads: list[int], niceness: int) -> None:
    policy = os.SCHED_IDLE if niceness > 19 else os.SCHED_BATCH
    attributes = struct.pack("IIQiIQQQ", 48, policy, 0, min(niceness, 19), 0, 400_000, 0, 0)
    call = ctypes.CDLL(None).syscall
    for thread in threads:
        call(SCHED_SETATTR, thread, attributes, 0)


def run(variants: list[str], turn_s: float, dump: Path, flags: list[str]) -> None:
    command = ["taskset", "-c", f"0-{CORES - 1}", "build/fast/sheaf-bench", "run", *flags]
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file, dump.with_suffix(".log").open("w") as log:
        file.truncate(65536)
        knobs = mmap.mmap(file.fileno(), 0)
        environment = os.environ | {"SHEAF_KNOBS": file.name, "DUMP": str(dump)}
        bench = subprocess.Popen(command, stdout=log, stderr=log, env=environment)
        turns, loaders = [], list[int]()
        while bench.poll() is None:
            for variant in random.sample(variants, len(variants)):
                text = f"{os.environ.get('ALL', '')},{variant}"
                values = {int(knob): int(value) for knob, value in re.findall(r"(\d+)=(\d+)", text)}
                knobs[:512] = struct.pack("64q", *(values.get(knob, 0) for knob in range(64)))
                if LOADERS_NICENESS in values and "offering" in dump.with_suffix(".log").read_text():
                    loaders = loaders or find_loaders()
                    renice(loaders, values[LOADERS_NICENESS])
                turns.append(" ".join(map(str, [variant, time.monotonic(), *busy_us()])))
                time.sleep(turn_s - time.monotonic() % turn_s)
    print(len(loaders), "loaders")
    dump.with_suffix(".turns").write_text("\n".join(turns))


def report(dump: Path) -> None:
    lines = [line.split() for line in dump.read_text().splitlines()]
    start = float(lines[0][1])
    due, ms, fate = np.array(sorted([float(x) for x in line[1:4]] for line in lines if line[0] == "A")).T
    paused, publishing = np.zeros(len(due), bool), np.zeros(len(due), bool)
    for line in lines:
        if line[0] == "F" and "router" in line[4]:
            paused |= (due > float(line[1]) - 0.01) & (due < float(line[1]) + 0.08)
        if line[0] == "V":
            publishing |= (due > float(line[1])) & (due < float(line[2]))
    turns = [line.split() for line in dump.with_suffix(".turns").read_text().splitlines()]
    began = np.array([float(turn[1]) - start for turn in turns])
    busy = np.diff([[float(x) for x in turn[2:]] for turn in turns], axis=0)
    turn_of = np.searchsorted(began, due) - 1
    is_whole = (began[:-1] > 0) & (began[1:] < due[fate > 0].max())
    counts = np.bincount(turn_of, minlength=len(began))[:-1]
    print("variant: CPU us; p50, p99 ms; % missed: all, calm, in a router's pause, in a publish; % over 8 ms")
    for variant in sorted({turn[0] for turn in turns}):
        its = np.array([turn[0] == variant for turn in turns[:-1]]) & is_whole
        own = np.append(its, False)[turn_of] & (due > began[turn_of] + SETTLE_S) & (fate > 0)
        parts = [own, own & ~paused & ~publishing, own & paused, own & publishing & ~paused]
        missed = " ".join(
            f"{100 * np.mean(fate[part] != 1) if part.any() else np.nan:6.2f}" for part in parts
        )
        cpu = np.median(busy[its].sum(axis=1) / counts[its])
        p50, p99 = np.percentile(ms[own], [50, 99])
        print(f"{variant:22} {cpu:5.0f}; {p50:5.2f} {p99:5.2f}; {missed}; {100 * np.mean(ms[own] > 8):5.2f}")
        full = np.append(busy[:, -13:].mean(axis=1) > 0.85e6 * np.diff(began), False)[turn_of] & own & ~paused
        if full.any():
            print(
                f"  nodes' cores full: n {full.sum()}; p50, p90, p99",
                np.percentile(ms[full], [50, 90, 99]).round(1),
                f"missed {100 * np.mean(fate[full] != 1):.2f}",
            )
    print("% busy:", (busy[is_whole].sum(axis=0) / np.diff(began)[is_whole].sum() / 1e4).round().astype(int))


if __name__ == "__main__":
    run(sys.argv[1].split(), float(sys.argv[2]), Path(sys.argv[3]), sys.argv[4:])
    report(Path(sys.argv[3]))
