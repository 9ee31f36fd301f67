"""The only reader, a direct client, cannot reach a node that the leader can, in a network of its own."""

import os
import sys
from pathlib import Path

import pytest

import sheaf
from tests.bugs.support import StillBrokenError, must_hold
from tests.checker.service import eventually
from tests.interfaces.cuts import cut, output_in_own_network
from tests.scenarios.support import Cluster, new_rows

NODE = "shard-0-0"


def is_reported(folder: Path) -> bool:
    cluster = Cluster(folder)
    try:
        cluster.up("--shards", 1, "--routers", 0)
        cluster.publish({"t": new_rows(range(10))})
        with cut({os.getpid()}, {cluster.processes()[NODE]["pid"]}), sheaf.Client(cluster.path) as client:

            def is_named() -> bool:
                client.lookup({"t": range(10)}, deadline_ms=60_000)
                return any(NODE in each and "client" in each for each in cluster.status()["warnings"])

            return eventually(is_named, 10)
    finally:
        cluster.remove()


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="no client tells the leader whom it reaches")
def test_status_names_a_node_that_a_direct_client_cannot_reach(tmp_path: Path) -> None:
    said = output_in_own_network("tests.bugs.test_hole_before_clients", tmp_path)
    must_hold(said == b"True\n", "no warning")


if __name__ == "__main__":
    print(is_reported(Path(sys.argv[1])))
