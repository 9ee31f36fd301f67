#!/usr/bin/env python3
"""fit_knobs.py 'SWITCH ...' WORKLOAD RATE SECONDS [FLAG ...], in a build with knobs.patch, on cores 0 to 23.

Every switch, such as `18=1` or `12=2000,16=2000`, is drawn afresh for each turn of one long probe. It prints
what each adds to a request, fitted to the differences between neighbouring turns. ALL has knobs for all.
"""

import mmap
import os
import random
import re
import struct
import subprocess
import sys
import tempfile
import time
from itertools import pairwise
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

CLIENT_CORES, ROUTER_CORES, CORES = 10, 2, 24
ENDED, LATE, LATENCY_US = 50, 51, 52
TURN_S = 0.05
Figures = NDArray[np.float64]


def arm(knobs: mmap.mmap, switches: list[str]) -> None:
    text = ",".join([os.environ.get("ALL", ""), *switches])
    values = {int(knob): int(value) for knob, value in re.findall(r"(\d+)=(\d+)", text)}
    knobs[:512] = struct.pack("64q", *(values.get(knob, 0) for knob in range(64)))


def read(knobs: mmap.mmap) -> Figures:
    """Each core's busy time in us, and then the counts. /proc/stat would miss work that keeps to a beat."""
    idle = [Path(f"/sys/devices/system/cpu/cpu{core}/cpuidle/state1/time") for core in range(CORES)]
    busy = [time.monotonic() * 1e6 - int(path.read_text()) for path in idle]
    return np.array(busy + [struct.unpack_from("q", knobs, 512 + 64 * n)[0] for n in (LATENCY_US, ENDED)])


def turn(knobs: mmap.mmap, switches: list[str]) -> Figures:
    arm(knobs, switches)
    time.sleep(TURN_S / 4)
    before = read(knobs)
    time.sleep(TURN_S)
    *busy, latency, ended = read(knobs) - before
    rankers, routers, nodes = map(sum, np.split(np.array(busy), [CLIENT_CORES, CLIENT_CORES + ROUTER_CORES]))
    return np.array([sum(busy), rankers, nodes, routers, latency], dtype=float) / max(float(ended), 1)


def main() -> None:
    plan, workload, rate, seconds, *flags = sys.argv[1:]
    switches = plan.split()
    command = ["taskset", "-c", f"0-{CORES - 1}", "build/release/sheaf-bench", "run", workload, *flags]
    command += ["--rates", rate, "--probe-duration", seconds, "--rankers", str(int(rate) // 100)]
    command += ["--client-cores", str(CLIENT_CORES), "--router-cores", str(ROUTER_CORES)]
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file, tempfile.NamedTemporaryFile() as log:
        file.truncate(65536)
        knobs = mmap.mmap(file.fileno(), 0)
        arm(knobs, [])
        bench = subprocess.Popen(command, stderr=log, env=os.environ | {"SHEAF_KNOBS": file.name})
        while bench.poll() is None and "offering" not in Path(log.name).read_text():
            time.sleep(0.1)
        end = time.monotonic() + float(seconds)
        time.sleep(1.2)
        turns = []
        while time.monotonic() < end:
            on = [switch for switch in switches if random.random() < 0.5]
            turns.append((np.array([float(switch in on) for switch in switches]), turn(knobs, on)))
        bench.wait()
    changes, effects = (np.array([b[i] - a[i] for a, b in pairwise(turns)]) for i in (0, 1))
    most = 4.4 * np.median(abs(effects), axis=0)  # three deviations
    effects = np.clip(effects, -most, most)
    fit = np.linalg.lstsq(changes, effects, rcond=None)[0]
    print("us: all, rankers, nodes, routers, latency")
    print("error", ((effects - changes @ fit).std(axis=0) / (len(changes) / 2) ** 0.5).round(1))
    for switch, effect in zip(switches, fit, strict=True):
        print(switch, effect.round(1))


if __name__ == "__main__":
    main()
