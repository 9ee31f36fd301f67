"""Rights and dates are in the certificates alone."""

from pathlib import Path

import numpy as np
import pytest

import sheaf
from tests.bugs.support import StillBrokenError, must_hold
from tests.bugs.test_left_by_first_release import passes_as_grpc_server
from tests.interfaces.grpc_caller import Caller, load_messages
from tests.interfaces.support import SHEAF, run, running_cluster
from tests.interfaces.test_revocation import revoke
from tests.scenarios.support import Cluster
from tests.scenarios.test_etcd_rights import run_etcdctl


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="the caller's own library judges the server")
def test_a_revoked_routers_key_does_not_pass_with_grpc_callers(tmp_path: Path) -> None:
    run(SHEAF, "certs", "--dir", tmp_path)
    assert passes_as_grpc_server(tmp_path, "router")
    run(SHEAF, "certs", "--dir", tmp_path, "--revoke", tmp_path / "router.pem")
    must_hold(not passes_as_grpc_server(tmp_path, "router"), "a caller took a thief for a router")


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="etcd heeds no list on open connections")
def test_a_key_for_etcd_can_be_revoked(unstarted: Cluster) -> None:
    cluster, certs = unstarted, unstarted.path / "certs" / "etcd"
    cluster.up("--shards", 1, "--routers", 0)
    assert run_etcdctl(cluster, "put key before").returncode == 0
    revoke(certs, certs / "controller.pem")
    must_hold(run_etcdctl(cluster, "put key after").returncode != 0, "it wrote")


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
