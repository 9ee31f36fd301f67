#!/usr/bin/env python3
"""bursts.py PERF_DATA CLIENT_CORES ROUTER_CORES: each core's load and work in a profile's bursts."""

import collections
import subprocess
import sys

STEP_S, SAMPLES_PER_STEP = 0.004, 6
clients, routers = int(sys.argv[2]), int(sys.argv[3])
command = ["perf", "script", "-i", sys.argv[1], "-G", "-F", "comm,cpu,time,ip,sym"]
steps = collections.defaultdict(list)
for line in subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines():
    comm, rest = line.split("[", 1)
    core, at, _, symbol = rest.split(None, 3)
    if comm.strip() != "swapper":
        steps[int(float(at[:-1]) / STEP_S)].append((int(core[:-1]), comm.strip(), symbol[:50]))
work = [collections.Counter[str]() for _ in range(3)]
starts: list[int] = []
for start in sorted(
    steps, key=lambda s: -sum(c < clients for i in range(6) for c, _, _ in steps.get(s + i, []))
):
    if len(starts) < 3 and all(abs(start - other) > 50 for other in starts):
        starts.append(start)
for offset in range(-2, 12):
    for start in sorted(starts):
        busy = collections.Counter(cpu for cpu, _, _ in steps[start + offset])
        text = "".join(" .:+*%#"[min(busy[cpu], SAMPLES_PER_STEP)] for cpu in range(24))
        print(
            text[:clients],
            text[clients : clients + routers],
            text[clients + routers :],
            sep="|",
            end="|     ",
        )
        for cpu, comm, symbol in steps[start + offset] if 0 <= offset < 6 else []:
            work[(cpu >= clients) + (cpu >= clients + routers)].update([symbol, f"[{comm}]", "ALL"])
    print()
for role in work:
    print(", ".join(f"{name} {count}" for name, count in role.most_common(24)), end="\n\n")
