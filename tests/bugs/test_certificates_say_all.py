"""Rights and dates are in the certificates alone."""

import shutil
from pathlib import Path

import numpy as np
import pytest

import sheaf
from tests.bugs.support import StillBrokenError, must_hold
from tests.checker.service import eventually
from tests.interfaces.grpc_caller import Caller, load_messages
from tests.interfaces.support import SHEAF, run, running_cluster
from tests.scenarios.support import Cluster, new_rows


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="a node's right includes the other servers'")
def test_a_nodes_key_does_not_run_a_router(unstarted: Cluster) -> None:
    cluster, certs = unstarted, unstarted.path / "certs"
    cluster.up("--shards", 1, "--routers", 1, "--router-threads", 1)
    cluster.publish({"t": new_rows([1])})
    cluster.kill(*cluster.names("router"))
    for kind in ("pem", "key"):
        shutil.copy(certs / f"node.{kind}", certs / f"router.{kind}")
    cluster.manage("start", *cluster.names("router"))
    must_hold(not eventually(lambda: cluster.lookup({"t": [1]}, "--routed").code == "ok", 90), "it serves")


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="it runs none of Sheaf's code")
def test_somebody_is_told_that_a_grpc_callers_certificate_ends_soon(tmp_path: Path) -> None:
    with running_cluster(tmp_path / "cluster", "--shards", 1, "--routers", 1) as cluster:
        sheaf.publish(cluster, {"t": np.ones((2, 4), np.uint8)})
        run(
            SHEAF,
            "certs",
            "--dir",
            cluster.folder / "certs",
            "--name",
            "brief",
            "--right",
            "read",
            "--days",
            1,
        )
        Caller(cluster, load_messages(tmp_path), cluster.certificate("brief")).lookup(
            ("t", [1]), min_version=0
        )
        told = cluster.status()["warnings"]
        told += [
            line for log in (cluster.folder / "logs").glob("router*") for line in log.read_text().splitlines()
        ]
    must_hold(any("brief" in line and "certificate" in line for line in told), "no warning")
