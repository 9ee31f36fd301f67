"""A router and one replica lose the other servers, but not their gRPC callers."""

import json
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import sheaf
from tests.interfaces.cuts import cut, output_in_own_network
from tests.interfaces.grpc_caller import Caller, exit_without_clean_up, load_messages
from tests.interfaces.support import running_cluster


def ask_the_zone(folder: Path) -> dict[str, Any]:
    with running_cluster(folder / "cluster", "--shards", 1, "--routers", 1) as cluster:
        old = sheaf.publish(cluster, {"t": np.zeros((10, 4), np.uint8)})
        caller = Caller(cluster, load_messages(folder), cluster.certificate("admin"))
        caller.lookup(("t", [1]), min_version=old)
        zone = {cluster.processes(role)[0]["pid"] for role in ("shard", "router")}
        rest = {
            server["pid"] for role in ("shard", "controller") for server in cluster.processes(role)
        } - zone
        with cut(zone, rest):
            rows = np.ones((10, 4), np.uint8)
            new = sheaf.publish(cluster, {"t": rows, "new": rows})
            other = sheaf.publish(cluster, {"t": rows}, model="other")
            refusals = [caller.failure(("t", [1]), min_version=new)]
            # A wait for the version would outlast these calls. One may be lost to a stall.
            refusals += [max(caller.failure(("t", [1]), min_version=new, timeout=0.9) for _ in range(5))]
            refusals += [caller.failure(("t", [1]), min_version=other, model="other")]
            refusals += [caller.failure(("new", [1]), min_version=old)]
            answer = caller.lookup(("t", [1]), min_version=old)
            in_doubt = [answer.in_doubt, caller.lookup(("t", [1]), exact_version=old).in_doubt]
            return {"refusals": refusals, "stale": answer.version < new, "in_doubt": in_doubt}


@pytest.fixture(scope="module")
def told(tmp_path_factory: pytest.TempPathFactory) -> Any:
    folder = tmp_path_factory.mktemp("zone")
    return json.loads(output_in_own_network("tests.scenarios.test_grpc_cut_off_zone", folder))


def test_a_caller_that_knows_of_something_new_is_sent_to_another_router(told: Any) -> None:
    assert [each.partition(":")[0] for each in told["refusals"]] == 4 * ["UNAVAILABLE"]


def test_the_answer_says_that_it_is_in_doubt(told: Any) -> None:
    assert told["in_doubt"] == [True, True]


def test_a_caller_that_ignores_the_mark_gets_the_older_version(told: Any) -> None:
    """The zone must answer, since it would see the same if it had the last survivors."""
    assert told["stale"]


if __name__ == "__main__":
    print(json.dumps(ask_the_zone(Path(sys.argv[1]))))
    exit_without_clean_up()
