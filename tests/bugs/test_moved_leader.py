"""A publisher's file lists two standbys, and the leader's former address."""

import pytest

from tests.bugs.support import StillBrokenError, must_hold
from tests.checker.service import Service, eventually
from tests.scenarios.support import Cluster, new_rows
from tests.scenarios.test_moving import Move, move

__all__ = ["move"]


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="a standby does not say where the leader is")
def test_a_publisher_finds_a_leader_that_has_moved(unstarted: Cluster, move: Move) -> None:
    cluster = unstarted
    cluster.up("--shards", 1, "--routers", 0)
    earlier_file = cluster.path / "earlier.toml"
    earlier_file.write_text((cluster.path / "client.toml").read_text())
    moved, *others = cluster.names("controller")
    move(moved)
    cluster.kill(*others)
    assert eventually(lambda: cluster.ask("status").code == "ok")
    cluster.start(*others)
    cluster.publish({"t": new_rows(range(10))})

    reply = Service(earlier_file).ask("publish", cluster.folder({"t": new_rows(range(10))}))
    # An election on a busy machine would let it pass.
    must_hold(reply.code == "ok" and cluster.status()["leader"] == moved, reply)
