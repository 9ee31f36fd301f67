#!/usr/bin/env python3
"""survey.py PROGRAMS WORK_DIR CASE...: a ladder of short probes for each case, and one line about it.

A case is WORKLOAD:FIRST_RATE:VARIANT:VARIANT... A workload is a name, vN for a seed of varied, or k256.
A variant is words joined by commas: valkey, tls, CLIENT_CORES+ROUTER_CORES, sN for N shards, or NAME=VALUE.
"""

import json
import os
import re
import shutil
import subprocess
import sys

SCALE, STEP, PROBE_S = "0.1", 1.2, "1.2"
programs, work, *cases = sys.argv[1:]
bench, data = f"{programs}/sheaf-bench", f"{work}/workload"


def ladder(first: int, variant: str) -> str:
    words = variant.split(",")
    command = [bench, "run", data, "--json", "--work-dir", work, "--duration", PROBE_S]
    command += ["--rankers", str(max(first // 60, 10))]
    command += ["--rates", ",".join(str(int(first * STEP**i)) for i in range(9))]
    command += ["--backend", "valkey"] if "valkey" in words else [] if "tls" in words else ["--insecure"]
    for word in words:
        if cores := re.fullmatch(r"(\d+)\+(\d+)", word):
            command += ["--client-cores", cores[1], "--router-cores", cores[2]]
        if shards := re.fullmatch(r"s(\d+)", word):
            command += ["--shards", shards[1]]
    env = {**os.environ, **dict(word.split("=") for word in words if "=" in word)}
    text, stolen = "none", 0.0
    failed: list[int] = []
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env=env) as run:
        for probe in map(json.loads, run.stdout or []):
            cpu = probe["server_cpu_us_per_request"]
            stolen = max(stolen, probe["stolen_cores"])
            failed = [] if probe["passed"] else [*failed, round(100 * probe["on_time_share"])]
            if probe["passed"] or text == "none":
                text = f"{'' if probe['passed'] else '<'}{probe['rate']} p{probe['p50_ms'] or 0:.1f} "
                text += (
                    f"{probe['client_cpu_us_per_request']:.0f}+{cpu.get('router', 0):.0f}+{cpu['shard']:.0f}"
                )
            if len(failed) == 2 or (failed and failed[0] < 85):
                run.terminate()
                break
    return f"{text} {failed}" + (f" VOID {stolen}" if stolen > 0.3 else "")


for case in cases:
    name, rate, *variants = case.split(":")
    recipe = (
        ["varied", "--seed", name[1:]]
        if name[0] == "v"
        else ["kestrel", "--dim", "128"]
        if name == "k256"
        else [name]
    )
    subprocess.run(
        [bench, "generate", *recipe, data, "--scale", SCALE], check=True, stdout=subprocess.DEVNULL
    )
    for variant in variants:
        print(name, variant, ladder(int(rate), variant), flush=True)
    shutil.rmtree(data)
