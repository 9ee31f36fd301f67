"""The only router cannot reach a node that the leader can, in a network of its own."""

import sys
from pathlib import Path

from tests.checker.service import eventually
from tests.interfaces.cuts import cut, output_in_own_network
from tests.scenarios.support import Cluster, new_rows

NODE, ROUTER = "shard-0-0", "router-0"


def is_reported(folder: Path) -> bool:
    cluster = Cluster(folder)

    def is_named() -> bool:
        status = cluster.status()
        return status["under_replicated"] == 1 and any(
            f"no router: {NODE}" in warning and ROUTER in warning for warning in status["warnings"]
        )

    try:
        cluster.up("--shards", 1, "--routers", 1)
        cluster.publish({"t": new_rows(range(10))})
        with cut({cluster.processes()[ROUTER]["pid"]}, {cluster.processes()[NODE]["pid"]}):
            return eventually(is_named)
    finally:
        cluster.remove()


def test_status_names_a_node_that_no_router_reaches(tmp_path: Path) -> None:
    assert output_in_own_network("tests.scenarios.test_hole_before_readers", tmp_path) == b"True\n"


if __name__ == "__main__":
    print(is_reported(Path(sys.argv[1])))
