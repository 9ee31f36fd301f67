import json
import re

import pytest

from tests.bugs.support import StillBrokenError, must_hold
from tests.checker.service import eventually, finish
from tests.scenarios.support import Cluster, new_rows, replicas


# Not strict: a publish that is merely slow also makes no version.
@pytest.mark.xfail(
    strict=False, raises=StillBrokenError, reason="founding does not wait for the nodes' seeds"
)
def test_empty_nodes_found_no_cluster_while_their_seeds_are_silent(unstarted: Cluster) -> None:
    cluster = unstarted
    cluster.up("--shards", 1, "--routers", 0, "--spares", 3)
    old, new = replicas(0), [f"spare-{number}" for number in range(3)]
    seeds = json.dumps([cluster.processes()[name]["address"] for name in old])
    cluster.publish({"t": new_rows(range(10))})
    cluster.kill(*cluster.processes())
    for name in *new, *cluster.names("etcd"):
        cluster.wipe(name)
    for config in map(cluster.config, new):
        config.write_text(f"seeds = {seeds}\n" + re.sub(r"(?m)^seeds = .*\n", "", config.read_text()))
    cluster.start(*cluster.control_plane(), *new)

    publisher = cluster.begin("publish", cluster.folder({"t": new_rows(range(10))}))
    eventually(lambda: publisher.poll() is not None, 20)
    publisher.kill()
    reply = finish(publisher)
    must_hold(reply.exit_code != 0, reply.out)
