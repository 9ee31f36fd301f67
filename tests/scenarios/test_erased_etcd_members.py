"""A local cluster loses two of etcd's three disks."""

import time

from tests.scenarios.support import Cluster, new_rows
from tests.scenarios.test_etcd_rights import run_etcdctl


def test_two_erased_members_get_all_that_the_survivor_has(cluster: Cluster) -> None:
    tables = {"t": new_rows(range(10))}
    cluster.publish(tables)
    survivor, *erased = cluster.names("etcd")
    cluster.kill(*cluster.names("controller"))
    assert run_etcdctl(cluster, "put /last value", survivor).returncode == 0
    time.sleep(0.3)  # Its store then has the write, and its log does not yet call that committed.
    cluster.kill(survivor, *erased)
    for name in erased:
        cluster.wipe(name)
    cluster.start(survivor, *erased)
    found = {run_etcdctl(cluster, "get /last", name).stdout for name in (survivor, *erased)}
    assert len(found) == 1, found

    cluster.start(*cluster.names("controller"))
    more = {"u": new_rows(range(10))}
    cluster.assert_serves(cluster.publish(more), tables | more)
