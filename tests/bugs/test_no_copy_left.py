"""Disasters after which the servers that run cannot know, or do not have, what was published."""

import pytest

from tests.bugs.support import StillBrokenError, must_hold
from tests.checker.service import eventually
from tests.scenarios.support import Cluster, Table, new_rows, replicas


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="no node could take a third copy")
def test_a_version_outlasts_two_disks_although_the_third_replica_was_away(unstarted: Cluster) -> None:
    cluster, (away, *others) = unstarted, replicas(0)
    cluster.up("--shards", 1, "--routers", 0)
    cluster.publish({"t": new_rows(range(10))})
    cluster.await_health()
    cluster.kill(away)
    version = cluster.publish({"t": new_rows(range(10))})
    cluster.kill(*others)
    for name in others:
        cluster.wipe(name)
    cluster.start(away, *others)

    assert eventually(lambda: cluster.lookup({"t": [1]}, "--version", 1).code == "ok")
    must_hold(eventually(lambda: cluster.lookup({"t": [1]}, "--version", version).code == "ok", 3), "lost")


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="each shard goes by its own successor")
def test_snapshots_of_different_moments_keep_the_only_version_that_they_have_whole(
    unstarted: Cluster,
) -> None:
    cluster, old = unstarted, new_rows(range(100))

    def back_up(shard: int) -> None:
        cluster.await_health()
        cluster.kill(*replicas(shard))
        for name in replicas(shard):
            cluster.back_up(name)
        cluster.start(*replicas(shard))

    def is_on_the_disks(table: Table) -> bool:
        try:
            files = [file for name in nodes for file in cluster.data(name).rglob("*") if file.is_file()]
            stored = b"".join(file.read_bytes() for file in files)
        except FileNotFoundError:
            return is_on_the_disks(table)
        return all(row in stored for row in table.values())

    cluster.up("--shards", 2, "--routers", 0)
    nodes = cluster.names("shard")
    cluster.publish({"t": old}, "--lanes", 1)
    back_up(0)
    cluster.publish({"t": new_rows(range(100))})
    back_up(1)
    cluster.configure({"controller": "keep_versions = 1\nretire_after_s = 1"})
    cluster.ask("keep-versions", "--set", 1).json()
    assert eventually(lambda: cluster.status()["retained"] == [2])

    cluster.kill(*nodes)
    for name in nodes:
        cluster.restore(name)
    assert is_on_the_disks(old)
    cluster.start(*nodes)
    must_hold(not eventually(lambda: not is_on_the_disks(old), 90), "shard 1 has deleted version 1")
