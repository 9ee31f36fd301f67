"""The only router cannot reach a node that the leader can, in a network of its own."""

import sys
from pathlib import Path

import pytest

from tests.bugs.support import StillBrokenError, must_hold
from tests.checker.service import eventually
from tests.interfaces.cuts import cut, output_in_own_network
from tests.scenarios.support import DEADLINE, Cluster, new_rows

NODE, ROUTER = "shard-0-0", "router-0"


def is_reported(folder: Path) -> bool:
    cluster = Cluster(folder)

    def is_named() -> bool:
        cluster.lookup({"t": range(10)}, "--routed", *DEADLINE)
        return any(NODE in warning and ROUTER in warning for warning in cluster.status()["warnings"])

    try:
        cluster.up("--shards", 1, "--routers", 1)
        cluster.publish({"t": new_rows(range(10))})
        with cut({cluster.processes()[ROUTER]["pid"]}, {cluster.processes()[NODE]["pid"]}):
            return eventually(is_named, 10)
    finally:
        cluster.remove()


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="no reader tells the leader whom it reaches")
def test_status_names_a_node_that_no_router_reaches(tmp_path: Path) -> None:
    said = output_in_own_network("tests.bugs.test_hole_before_readers", tmp_path)
    must_hold(said == b"True\n", "no warning")


if __name__ == "__main__":
    print(is_reported(Path(sys.argv[1])))
