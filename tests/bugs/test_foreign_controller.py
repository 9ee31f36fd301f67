"""Addresses in the list of controllers have passed to another cluster, its leader's among them."""

import contextlib
from pathlib import Path

import numpy as np
import pytest

import sheaf
from tests.bugs.support import StillBrokenError, must_hold
from tests.interfaces.support import running_cluster

ONLY_LEADER = pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="a lone leader is believed")


@pytest.mark.parametrize("whose", ["own", "both", pytest.param("foreign", marks=ONLY_LEADER)])
def test_a_publish_does_not_go_to_a_foreign_leader(tmp_path: Path, whose: str) -> None:
    options = "--shards", 1, "--routers", 0, "--insecure"
    tables = {"t": np.ones((10, 4), np.uint8)}
    with (
        running_cluster(tmp_path / "own", *options) as own,
        running_cluster(tmp_path / "foreign", *options) as foreign,
    ):
        sheaf.publish(own, tables)
        before = sheaf.publish(foreign, tables)
        listed = {"own": [own], "both": [foreign, own], "foreign": [foreign]}[whose]
        addresses = [each["address"] for cluster in listed for each in cluster.processes("controller")]
        seeds = [each["address"] for each in own.processes("shard")]
        config = tmp_path / "client.toml"
        config.write_text(f"insecure = true\nseeds = {seeds}\ncontrollers = {addresses}\n")
        with contextlib.suppress(sheaf.SheafError) if whose == "foreign" else contextlib.nullcontext():
            sheaf.publish(config, tables)
        must_hold(sheaf.publish(foreign, tables) == before + 1, "a version in the other cluster")
