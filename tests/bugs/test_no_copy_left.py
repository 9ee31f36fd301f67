"""Disasters after which the servers that run cannot know, or do not have, what was published."""

import pytest

from tests.bugs.support import StillBrokenError, must_hold
from tests.checker.service import eventually
from tests.scenarios.support import Cluster, new_rows, replicas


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
