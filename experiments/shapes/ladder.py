#!/usr/bin/env python3
"""ladder.py LABEL PROGRAMS WORKLOAD RATES [FLAG | NAME=VALUE]...: probes until two in a row fail.

A rate such as 9000:ccs sets the switches c to 2 and s to 1 for that probe.
A line has the lanes and wide shards, the CPU of rankers + routers + nodes, and each core's load in tenths.
A p99 of 0 is a miss. PERF=N profiles the Nth probe into perf.data, beside the workload.
"""

import json
import os
import subprocess
import sys
import threading
import time
from collections.abc import Iterable

label, programs, data, rates, *rest = sys.argv[1:]
work = os.path.dirname(data)
env = {**os.environ, **dict(word.split("=") for word in rest if "=" in word)}
steps = [step.partition(":") for step in rates.split(",")]
rates = ",".join(rate for rate, _, _ in steps)
env["SWITCHES"] = f"{work}/switches"
switches = os.open(env["SWITCHES"], os.O_RDWR | os.O_CREAT)


def switch(letters: str) -> None:
    letters += env.get("X", "")
    os.pwrite(switches, bytes(letters.count(chr(ord("a") + i)) for i in range(32)), 0)


switch("")
command = [f"{programs}/sheaf-bench", "run", data, "--json", "--work-dir", work, "--rates", rates]
command += ["--duration", env.get("S", "1.6"), *(word for word in rest if "=" not in word)]
loads = ""


def idle_ticks() -> list[int]:
    with open("/proc/stat") as stat:
        return [int(line.split()[4]) + int(line.split()[5]) for line in stat.readlines()[1:25]]


def watch(log: Iterable[str]) -> None:
    global loads
    probes = 0
    for line in log:
        if env.get("V") or "starting again" in line:
            print(line, end="")
        if "offering" not in line:
            continue
        switch(steps[probes][2])
        probes += 1
        time.sleep(0.8)
        before, began = idle_ticks(), time.time()
        profile = (
            f"perf record -q -B -N {env.get('EVENTS', '-F 1500')} -g -C 0-23 -o {work}/perf.data -- "
            * (env.get("PERF") == str(probes))
        )
        subprocess.run(f"{profile}sleep 1.2", shell=True, check=False)
        ticks = 100 * (time.time() - began)
        loads = "".join(
            str(min(9, max(0, int(10 - 10 * (b - a) / ticks))))
            for a, b in zip(before, idle_ticks(), strict=True)
        )


with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=env, text=True) as run:
    threading.Thread(target=watch, args=[run.stderr], daemon=True).start()
    failed = 0
    for probe, step in zip(map(json.loads, run.stdout or []), steps, strict=False):
        cpu = probe["server_cpu_us_per_request"]
        print(
            f"{os.path.basename(data)} {label}:{step[2]} {probe['rate']:.0f}/s",
            f"{100 * probe['on_time_share']:.1f}%",
            "{lanes}L{wide_shards}W".format_map({"lanes": 0, "wide_shards": 0, **probe["setup"]}),
            f"p50 {probe['p50_ms'] or 0:.1f} p99 {probe['p99_ms'] or 0:.1f}",
            f"cpu {probe['client_cpu_us_per_request']:.0f}+{cpu.get('router', 0):.0f}+{cpu['shard']:.0f}",
            f"wire {(probe['wire_bytes_per_request'] or 0) / 1000:.0f}",
            f"hits {probe['cache_hit_share'] or 0:.2f}",
            f"hedges {probe['hedge_share'] or 0:.3f} {loads}",
            f"VOID {probe['stolen_cores']:.1f}" * (probe["stolen_cores"] > 0.3),
            "WRONG" * (probe["wrong"] > 0),
            flush=True,
        )
        failed = 0 if probe["on_time_share"] >= 0.99 else failed + 1
        if failed == 2 and not env.get("ALL"):
            run.terminate()
            run.wait()
            break
