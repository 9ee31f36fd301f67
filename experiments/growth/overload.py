"""What a small cluster serves on time when few or thousands of rankers overload it. It needs 32 cores.

Usage: overload.py PROGRAMS_FOLDER SCRATCH_FOLDER WORKLOAD DEADLINE_MS,RANKERS,RATE...

The routers have few cores, and the rankers many, so that only the cluster is overloaded.
"""

import os
import shutil
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.machines.variant import make_variant
from experiments.growth.costs import GENERATORS, Cluster, show, start_time

ROUTERS = 3  # with a core each
SHARDS = 30
SHARD_CORES = 6
RUN_S = 8


def calls_to_routers(cluster: Cluster) -> float:
    total = 0.0
    for process in cluster.sheaf("cluster", "ps"):
        if process["role"] == "router":
            with urllib.request.urlopen(f"http://{process['http_address']}/metrics") as page:
                lines = page.read().decode().splitlines()
            total += sum(
                float(line.split()[1]) for line in lines if line.startswith("sheaf_router_requests_total")
            )
    return total


def start(cluster: Cluster) -> None:
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[ROUTERS : ROUTERS + SHARD_CORES])
    cluster.sheaf("cluster", "up", "--shards", SHARDS, "--routers", ROUTERS, "--router-threads", 1)
    routers = [process for process in cluster.sheaf("cluster", "ps") if process["role"] == "router"]
    for core, router in zip(cores, routers, strict=False):
        subprocess.run(["taskset", "-apc", str(core), str(router["pid"])], capture_output=True, check=True)
    os.sched_setaffinity(0, cores[ROUTERS + SHARD_CORES :])


def measure(cluster: Cluster, workload: Path, rankers: int, rate: int) -> dict[str, object]:
    start_at = start_time(rankers)
    flags = ["--rankers", rankers // GENERATORS, "--rate", rate // GENERATORS, "--duration", RUN_S]
    with ThreadPoolExecutor(1) as pool:
        run = pool.submit(cluster.bench_together, workload, *flags, "--start-at", start_at)
        time.sleep(start_at - time.time())
        before = calls_to_routers(cluster)
        result = run.result()
    offered = sum(result["fates"].values())
    return {
        "on time/s": round(result["on_time_share"] * rate),
        "calls a lookup": round((calls_to_routers(cluster) - before) / offered, 2),
        "fates": result["fates"],
        "stolen": result["stolen_cores"],
    }


def main() -> None:
    programs, scratch, workload = (Path(word).absolute() for word in sys.argv[1:4])
    scratch.mkdir()
    cluster = Cluster(programs, scratch)
    try:
        start(cluster)
        cluster.sheaf("publish", workload / "v1")
        for load in sys.argv[4:]:
            deadline_ms, rankers, rate = map(int, load.split(","))
            make_variant(workload, scratch / "workload", deadline_ms, versions=1)
            show(load, measure(cluster, scratch / "workload", rankers, rate))
    finally:
        cluster.sheaf("cluster", "down")
        shutil.rmtree(scratch)


if __name__ == "__main__":
    main()
