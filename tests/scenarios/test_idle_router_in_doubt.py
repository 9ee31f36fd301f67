"""A router that has no lookups to learn from is cut off with one replica, and a model is published."""

import json
import sys
import time
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import sheaf
from tests.interfaces.cuts import cut, output_in_own_network
from tests.interfaces.grpc_caller import Caller, exit_without_clean_up, load_messages
from tests.interfaces.support import running_cluster
from tests.scenarios.test_describing import describe


def comes_to_doubt(caller: Caller) -> bool:
    give_up = time.monotonic() + 30
    while time.monotonic() < give_up:
        if getattr(caller.list_models(), "in_doubt", False):
            return True
        time.sleep(0.1)
    return False


def ask_the_zone(folder: Path) -> dict[str, Any]:
    tables = {"t": np.zeros((10, 4), np.uint8)}
    with running_cluster(folder / "cluster", "--shards", 1, "--routers", 1) as cluster:
        sheaf.publish(cluster, tables)
        caller = Caller(cluster, load_messages(folder), cluster.certificate("admin"))
        zone = {cluster.processes(role)[0]["pid"] for role in ("shard", "router")}
        rest = {each["pid"] for role in ("shard", "controller") for each in cluster.processes(role)} - zone
        with cut(zone, rest):
            sheaf.publish(cluster, tables, model="new")
            told = {
                "in_doubt": comes_to_doubt(caller),
                "refusal": caller.failure(("t", [1]), min_version=0, model="new"),
            }
            with cluster.shard_paused(0, 1), cluster.shard_paused(0, 2):
                return told | {"described": describe(sheaf.Client(cluster, model="new"))}


@pytest.fixture(scope="module")
def told(tmp_path_factory: pytest.TempPathFactory) -> Any:
    folder = tmp_path_factory.mktemp("zone")
    return json.loads(output_in_own_network("tests.scenarios.test_idle_router_in_doubt", folder))


def test_its_list_of_models_says_that_it_is_in_doubt(told: Any) -> None:
    assert told["in_doubt"]


def test_a_caller_with_no_floor_is_sent_to_another_router(told: Any) -> None:
    assert told["refusal"].startswith("UNAVAILABLE")


def test_a_client_in_the_zone_does_not_deny_the_model(told: Any) -> None:
    assert told["described"] == "UnavailableError"


if __name__ == "__main__":
    print(json.dumps(ask_the_zone(Path(sys.argv[1]))))
    exit_without_clean_up()
