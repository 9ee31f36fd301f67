"""Counts what each version costs an idle cluster's threads: wakes, page faults, memory and disk reads.

Usage: count_publishes.py SHEAF WORKLOAD CLUSTER_DIR [SHARDS]
Under `perf record -k mono`, the printed spans select each version's samples.
"""

import collections
import json
import resource
import subprocess
import sys
import time
from pathlib import Path

SHEAF, WORKLOAD, CLUSTER, SHARDS = [*sys.argv[1:], "60"][:4]


def sheaf(*words: str) -> str:
    return subprocess.run([SHEAF, *words], check=True, capture_output=True, text=True).stdout


def counts(nodes: list[int]) -> collections.Counter[str]:
    found: collections.Counter[str] = collections.Counter()
    for task in (task for pid in nodes for task in Path(f"/proc/{pid}/task").iterdir()):
        name = (task / "comm").read_text().strip()
        status = dict(line.split(":", 1) for line in (task / "status").read_text().splitlines())
        found[f"{name} wakes"] += int(status["voluntary_ctxt_switches"])
        found[f"{name} faults"] += int((task / "stat").read_text().split()[9])
        if name == "store":
            found["KiB"] += int(status["RssAnon"].split()[0])
            found["KiB read"] += int((task / "io").read_text().split()[9]) >> 10
    return found


def main() -> None:
    sheaf("cluster", "up", "--dir", CLUSTER, "--shards", SHARDS, "--insecure")
    try:
        listed = json.loads(sheaf("cluster", "ps", "--dir", CLUSTER, "--json"))
        nodes = [process["pid"] for process in listed if process["role"] == "shard"]
        for version in json.loads(Path(WORKLOAD, "workload.json").read_text())["versions"]:
            before, began = counts(nodes), time.monotonic()
            faults = resource.getrusage(resource.RUSAGE_CHILDREN).ru_minflt
            flags = ["--delta"] if version["kind"] == "delta" else []
            sheaf("publish", "--cluster", CLUSTER, *flags, f"{WORKLOAD}/{version['dir']}")
            faults = resource.getrusage(resource.RUSAGE_CHILDREN).ru_minflt - faults
            time.sleep(8)
            each = {name: n // len(nodes) for name, n in sorted((counts(nodes) - before).items())}
            print(version["kind"], f"{began:.2f},{time.monotonic():.2f}", "publisher's faults", faults, each)
    finally:
        sheaf("cluster", "down", "--dir", CLUSTER)


main()
