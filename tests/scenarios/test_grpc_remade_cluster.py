"""A gRPC caller outlives its cluster, and dials the one that is made in its place."""

from pathlib import Path

import grpc
import pytest

from tests.checker.service import PROGRAMS, eventually
from tests.interfaces import support
from tests.interfaces.grpc_caller import Caller, load_messages
from tests.scenarios.support import Cluster, new_rows


@pytest.mark.parametrize("names_cluster", [True, False])
def test_a_new_connection_does_not_meet_the_old_clusters_number(
    unstarted: Cluster, tmp_path: Path, names_cluster: bool
) -> None:
    cluster, messages = unstarted, load_messages(tmp_path)

    def dial() -> Caller:
        cluster.publish({"t": new_rows([1])})
        assert eventually(lambda: cluster.lookup({"t": [1]}, "--routed").code == "ok")
        running = support.Cluster(cluster.path, PROGRAMS / "sheaf")
        return Caller(running, messages, running.certificate("reader"))

    cluster.up("--shards", 1, "--routers", 1, "--router-threads", 1)
    caller = dial()
    with caller.channel:
        old = caller.lookup(("t", [1]), min_version=0)
    cluster.kill(*cluster.processes())
    for name in cluster.names("etcd", "shard"):
        cluster.wipe(name)
    if names_cluster:  # That must be enough even if the numbers repeat.
        (cluster.path / "new").touch()
    cluster.up()

    caller = dial()
    named = old.cluster if names_cluster else ""
    for field in ("min_version", "exact_version"):
        request = caller.request(("t", [1]), cluster=named, **{field: old.version})
        if field == "min_version" and not names_cluster:
            assert caller.send(request).version > old.version
            continue
        with pytest.raises(grpc.RpcError) as refusal:
            caller.send(request)
        assert refusal.value.code() == grpc.StatusCode.FAILED_PRECONDITION
        assert not names_cluster or "made anew" in refusal.value.details()
    new = caller.lookup(("t", [1]), min_version=0, cluster=old.cluster)
    assert caller.lookup(("t", [1]), min_version=new.version, cluster=new.cluster) == new
