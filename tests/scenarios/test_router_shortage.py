"""A router that the machine denies what a new model needs."""

import itertools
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


def test_further_models_bring_a_router_no_further_heaps(unstarted: Cluster) -> None:
    """Each keeps what it has freed, so a router of many models would refuse lookups for want of memory."""
    unstarted.up("--shards", 1, "--routers", 1, "--router-threads", 1)
    for model in "abcd":
        unstarted.publish({"t": new_rows(range(10))}, "--model", model)
    maps = Path(f"/proc/{unstarted.processes()['router-0']['pid']}/maps").read_text().splitlines()
    spans = [[int(end, 16) for end in line.split()[0].split("-")] for line in maps]
    # The C library reserves 64 MiB for each, at a multiple of that, and protects what it does not use.
    heaps = sum(
        start % 2**26 == 0 and end - start == 2**26 and " ---p " in rest
        for ((start, _), (_, end)), rest in zip(itertools.pairwise(spans), maps[1:], strict=True)
    )
    assert 0 < heaps < 10
