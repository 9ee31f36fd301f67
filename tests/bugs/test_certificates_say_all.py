"""Rights and dates are in the certificates alone."""

from pathlib import Path

import pytest

from tests.bugs.support import StillBrokenError, must_hold
from tests.bugs.test_left_by_first_release import passes_as_grpc_server
from tests.interfaces.support import SHEAF, run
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
