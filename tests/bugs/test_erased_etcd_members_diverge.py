import pytest

from tests.bugs.support import StillBrokenError, must_hold
from tests.scenarios.support import Cluster, new_rows
from tests.scenarios.test_etcd_rights import run_etcdctl


@pytest.mark.xfail(
    strict=False, raises=StillBrokenError, reason="a killed survivor can lose the end of its log"
)
def test_two_erased_members_get_all_that_the_survivor_has(cluster: Cluster) -> None:
    cluster.publish({"t": new_rows(range(10))})
    survivor, *erased = cluster.names("etcd")
    cluster.kill(*cluster.names("controller"))
    assert run_etcdctl(cluster, "put /last value", survivor).returncode == 0
    cluster.kill(survivor, *erased)
    for name in erased:
        cluster.wipe(name)
    cluster.start(survivor, *erased)
    found = {run_etcdctl(cluster, "get /last", name).stdout for name in (survivor, *erased)}
    must_hold(len(found) == 1, found)
