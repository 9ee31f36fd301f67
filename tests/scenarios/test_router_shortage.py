"""A router that the machine denies what a new model needs."""

import os
import resource
from pathlib import Path

from tests.checker.service import eventually, finish
from tests.scenarios.support import Cluster, new_rows

CTR = ("--model", "ctr")


def test_a_router_that_is_short_of_descriptors_outlives_a_new_model(unstarted: Cluster) -> None:
    cluster, rows = unstarted, {"t": new_rows(range(10))}
    cluster.up("--shards", 1, "--routers", 6, "--router-threads", 1)
    cluster.publish(rows)
    routers = {name: cluster.processes()[name]["pid"] for name in cluster.names("router")}
    logs = [Path(cluster.processes()[name]["log"]) for name in routers]
    limits = {pid: resource.prlimit(pid, resource.RLIMIT_NOFILE) for pid in routers.values()}
    for spare, (pid, (_, most)) in enumerate(limits.items(), 3):  # each runs out at another step
        used = {int(name) for name in os.listdir(f"/proc/{pid}/fd")}
        free = [number for number in range(len(used) + spare + 1) if number not in used]
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (free[spare], most))

    publish = cluster.begin("publish", *CTR, cluster.folder(rows))
    assert eventually(lambda: all("the model ctr" in log.read_text() for log in logs))
    for pid, limit in limits.items():
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limit)
    assert finish(publish).json()["version"] == 2
    assert {name: cluster.processes()[name]["pid"] for name in routers} == routers
    cluster.assert_serves(2, rows, *CTR)
