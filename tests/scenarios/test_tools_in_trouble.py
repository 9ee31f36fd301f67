"""Commands and new readers, while some nodes are down, foreign or besieged."""

import contextlib
import re
import resource
import socket
from pathlib import Path

from tests.checker.service import finish, spawn
from tests.scenarios.support import Cluster, assert_refused, new_rows, replicas


def test_status_without_a_leader_covers_every_model(cluster: Cluster) -> None:
    for model in ("ctr", "cvr"):
        cluster.publish({"t": new_rows(range(100))}, "--model", model)
    cluster.kill(*cluster.names("controller"), *replicas(1))
    status = cluster.status()
    assert [status[key] for key in ("shards", "under_replicated", "unavailable")] == [2, 1, 1]
    assert status["retained"] == [1, 2]
    assert sorted(node["state"] for node in status["nodes"]) == ["down"] * 3 + ["up"] * 3


def test_an_export_goes_on_past_a_replica_that_it_does_not_trust(cluster: Cluster, tmp_path: Path) -> None:
    cluster.publish({"t": new_rows(range(100))})
    cluster.await_health()
    cluster.kill(*cluster.names("controller"), "shard-0-0")
    other = tmp_path / "other"
    named = "--cluster-name", (cluster.path / "certs/cluster-name").read_text().strip()
    assert finish(spawn("certs", "--dir", other, *named)).code == "ok"
    text = cluster.config("shard-0-0").read_text()
    for key, name in ("tls_ca", "ca.pem"), ("tls_cert", "node.pem"), ("tls_key", "node.key"):
        text = re.sub(rf"(?m)^{key} = .*$", f'{key} = "{other / name}"', text)
    cluster.config("shard-0-0").write_text(text)
    cluster.start("shard-0-0")
    assert cluster.ask("export", tmp_path / "backup").json() == {"version": 1, "in_doubt": False, "rows": 100}


def test_up_fails_if_a_shard_cannot_be_served(cluster: Cluster) -> None:
    cluster.publish({"t": new_rows(range(100))})
    cluster.manage("down").json()
    for name in replicas(0):
        for segment in cluster.data(name).glob("segment-*"):
            segment.unlink()
    assert_refused(cluster.manage("up"), "unavailable", "1 of the shards cannot be served")


def test_idle_sockets_do_not_keep_a_new_reader_out(unstarted: Cluster) -> None:
    descriptors = 256
    unstarted.up("--shards", 1, "--routers", 0)
    unstarted.publish({"t": new_rows(range(100))})
    with contextlib.ExitStack() as sockets:
        for node in (unstarted.processes()[name] for name in replicas(0)):
            resource.prlimit(node["pid"], resource.RLIMIT_NOFILE, (descriptors, descriptors))
            host, port = node["address"].split(":")
            for _ in range(descriptors + 20):
                sockets.enter_context(socket.create_connection((host, int(port))))
        assert unstarted.lookup({"t": [7]}).json()["version"] == 1
