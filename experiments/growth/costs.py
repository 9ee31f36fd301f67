"""How costs grow with a local cluster: counts, memory and CPU time, which a busy machine disturbs least.

Usage: costs.py PROGRAMS_FOLDER SCRATCH_FOLDER WORKLOAD SHARDS LANES [RANKERS]

LANES is 0 for the planner's choice. With RANKERS, it instead measures how fast a version reaches that many
clients.
"""

import itertools
import json
import shutil
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from bench.machines.meters import cpu_ms
from bench.machines.variant import make_variant

DEADLINE_MS = 1000  # so that a late request still counts its work
RATE = 200
RUN_S = 8
REACH_RUN_S = 12
FEW_RANKERS = 25
GENERATORS = 5
TIME_TO_WARM_UP_S = 7
RANKERS_CONNECTED_PER_S = 200
RATES_PER_RANKER = (2, 4)


class Cluster:
    def __init__(self, programs: Path, scratch: Path) -> None:
        self.programs = programs
        self.folder = scratch / "cluster"

    def call(self, program: str, *words: object) -> Any:
        command = [str(word) for word in (self.programs / program, *words, "--json")]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if not done.stdout:
            raise RuntimeError(done.stderr)
        return json.loads(done.stdout)

    def sheaf(self, *words: object) -> Any:
        return self.call("sheaf", *words, "--dir" if words[0] == "cluster" else "--cluster", self.folder)

    def bench(self, workload: Path, *words: object) -> Any:
        flags = ["--cluster", self.folder, "--loaded", self.sheaf("status")["version"], "--no-faults"]
        return self.call("sheaf-bench", "run", workload, *flags, *words)

    def bench_together(self, workload: Path, *words: object) -> Any:
        """Several generators, since one process may not have the open files for all the rankers."""
        parts = [workload / f"part{index}" for index in range(GENERATORS)]
        with ThreadPoolExecutor(GENERATORS) as pool:
            first, *_ = pool.map(
                lambda part: self.bench(workload, *words, "--save", part, *["--follow"] * (part != parts[0])),
                parts,
            )
        own = {key: first[key] for key in ("server_cpu_us_per_request", "offered", "stolen_cores")}
        return self.call("sheaf-bench", "merge", *parts) | own

    def by_role(self, measure: Any) -> Counter[str]:
        totals: Counter[str] = Counter()
        for process in self.sheaf("cluster", "ps"):
            totals[process["role"]] += measure(Path(f"/proc/{process['pid']}"))
        return totals


def open_files(process: Path) -> int:
    return len(list((process / "fd").iterdir()))


def show(what: str, figures: object) -> None:
    print(what, json.dumps(figures), flush=True)


def measure_costs(cluster: Cluster, workload: Path, lanes: int) -> None:
    cluster.sheaf("publish", workload / "v1")
    cluster.bench(workload, "--rate", RATE, "--duration", 1)  # traffic for the planner
    before, start = cluster.by_role(cpu_ms), time.monotonic()
    cluster.sheaf("publish", workload / "v1", "--lanes", lanes)
    show("publish, s", round(time.monotonic() - start, 1))
    show("publish, CPU ms", cluster.by_role(cpu_ms) - before)

    result = cluster.bench(workload, "--rate", RATE, "--duration", RUN_S, "--rankers", 2)
    keys = "wrong fates fanout_mean calls_per_request busiest_shard_ratio largest_shard_ratio cache_hit_share"
    show("lookups", {key: result[key] for key in keys.split()} | {"lanes": result["setup"]["lanes"]})
    show("lookups, CPU us each", result["server_cpu_us_per_request"])
    show("open files", cluster.by_role(open_files))
    before = cluster.by_role(cpu_ms)
    time.sleep(RUN_S)
    show(f"idle for {RUN_S} s, CPU ms", cluster.by_role(cpu_ms) - before)
    nodes = cluster.sheaf("status")["nodes"]
    show("bytes of one copy on every node", sum(node["memory_bytes"] // node["copies"] for node in nodes))
    show("copies on a node", Counter(node["copies"] for node in nodes))


def start_time(rankers: int) -> float:
    return time.time() + TIME_TO_WARM_UP_S + rankers / RANKERS_CONNECTED_PER_S


def measure_reach(cluster: Cluster, workload: Path, rankers: int) -> None:
    """A ranker sees a version at its next request, so the longest gap in anyone's arrivals counts too."""
    for count, rate_each in itertools.product((FEW_RANKERS, rankers), RATES_PER_RANKER):
        cluster.sheaf("publish", workload / "v1")
        share = count // GENERATORS
        flags = ["--rankers", share, "--rate", share * rate_each, "--duration", REACH_RUN_S]
        result = cluster.bench_together(workload, *flags, "--start-at", start_time(count))
        control_ms = result["server_cpu_us_per_request"]["control"] * result["offered"] / 1000
        figures = {
            key: result[key] for key in ("wrong", "fates", "publish_s", "visible_s", "p50_ms", "p99_ms")
        }
        show(f"{count} rankers at {rate_each}/s", figures | {"control CPU ms": round(control_ms)})


def main() -> None:
    programs, scratch, workload = (Path(word).absolute() for word in sys.argv[1:4])
    shards, lanes, *rankers = map(int, sys.argv[4:])
    scratch.mkdir()
    cluster = Cluster(programs, scratch)
    try:
        cluster.sheaf("cluster", "up", "--shards", shards, "--routers", 4, "--router-threads", 3)
        variant = scratch / "workload"
        make_variant(workload, variant, DEADLINE_MS, versions=3 if rankers else 1)
        if rankers:
            measure_reach(cluster, variant, rankers[0])
        else:
            measure_costs(cluster, variant, lanes)
    finally:
        cluster.sheaf("cluster", "down")
        shutil.rmtree(scratch)


if __name__ == "__main__":
    main()
