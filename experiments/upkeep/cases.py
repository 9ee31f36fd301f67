#!/usr/bin/env python3
"""cases.py WORKLOADS BUILD...: runs four storms on each build in turn, each on 8 cores of its own.

WORKLOADS has the folders kestrel, large and lost-leader: see journal/upkeep-below-lookups.md.
It needs 32 idle cores.
"""

import json
import subprocess
import sys
from pathlib import Path

PINS = "--client-cores 3 --router-cores 1"
CASES = {
    "zone": "fleet kestrel kill-zone restart-routers --shards 20 --phase-duration 6 --rankers 150 --rate 2000"
    " --client-cores 4 --router-cores 1",
    "arrive": "fleet kestrel arrive --shards 30 --arrivals 300 --arrival-duration 10 --rankers 10 --rate 1000"
    " --client-cores 4 --router-cores 1",
    "leader": f"run lost-leader --json --shards 20 --rankers 20 --rate 2000 {PINS}",
    "retire": f"run large --json --shards 60 --rankers 5 --rate 100 --duration 12 {PINS}",
}


def describe(output: str) -> str:
    try:
        run = json.loads(output)
    except ValueError:
        return "void"
    phases = [
        f"{100 * each['on_time_share']:.2f}/{each['new_connections']}" for each in run.get("phases", [])
    ]
    words = phases or [f"{100 * run['on_time_share']:.2f}"]
    if run.get("arrivals_served"):
        words.append(f"served={run['arrivals_served']}@{run['last_served_s']:.1f}")
    return " ".join([*words, f"wrong={run['wrong']}"])


for build in (Path(each).resolve() for each in sys.argv[2:]):
    runs = {
        name: subprocess.Popen(
            [
                "taskset",
                "-c",
                f"{8 * i}-{8 * i + 7}",
                "timeout",
                "100",
                build / "sheaf-bench",
                *command.split(),
            ],
            cwd=sys.argv[1],
            stdout=subprocess.PIPE,
            text=True,
        )
        for i, (name, command) in enumerate(CASES.items())
    }
    print(
        build.name, *(f"| {name} {describe(run.communicate()[0])}" for name, run in runs.items()), flush=True
    )
