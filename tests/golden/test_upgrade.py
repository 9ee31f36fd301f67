"""Today's programs, started on the folder of a cluster that an earlier release stored.

Its files name fixed ports, so each test has a network of its own.
"""

import subprocess
import sys
import tarfile
from pathlib import Path

import pytest

from tests.checker.service import eventually
from tests.golden import contents
from tests.golden.contents import PUBLISHES, RETAINED, Publish, rows
from tests.scenarios.namespaces import run_in_namespaces, set_up_namespaces
from tests.scenarios.restoring import start_stamped
from tests.scenarios.support import Cluster, Tables, assert_refused

# Every ID that any table ever had, those of the draft that was never committed too.
EVER_WRITTEN = sorted(
    {
        i
        for step in (*PUBLISHES.values(), contents.OPEN_PART)
        for table in step.upserts.values()
        for i in table
    }
)


def restore_etcd(cluster: Cluster, values: dict[str, bytes]) -> None:
    cluster.start(*cluster.names("etcd"))
    endpoint = cluster.processes()["etcd-0"]["address"]

    def put(key: str) -> bool:
        command = ["etcdctl", "--endpoints", endpoint, "put", key]
        return subprocess.run(command, input=values[key], check=False).returncode == 0

    assert eventually(lambda: all(map(put, values)))


def assert_retains(cluster: Cluster, versions: dict[int, Tables]) -> None:
    for version, tables in versions.items():
        cluster.assert_serves(version, tables, "--version", version, gone=EVER_WRITTEN)


def assert_keys_are_remembered(cluster: Cluster, scratch: Path) -> None:
    for version, step in PUBLISHES.items():
        reply = cluster.ask("publish", *step.options, step.write(scratch / f"v{version}"))
        assert reply.json()["version"] == version
    as_many = Publish(PUBLISHES[5].options, {"user": rows("user", range(30), 6)})
    reply = cluster.ask("publish", *as_many.options, as_many.write(scratch / "as_many"))
    assert_refused(reply, "conflict", "already made version 5")
    assert cluster.ask("rebalance", *contents.REBALANCE).json()["version"] == 3
    assert cluster.ask("rollback", *contents.ROLLBACK).json()["version"] == 6
    assert_refused(cluster.ask("publish", *PUBLISHES[4].options, scratch / "v5"), "conflict", "fourth")
    assert cluster.status()["version"] == 6


def publish_a_delta_and_roll_back(cluster: Cluster, scratch: Path) -> dict[int, Tables]:
    delta = Publish(("--delta", "--base", "6"), {"tag": rows("tag", [0, 5, 400], 8)}, {"item": [1003]})
    patched = cluster.ask("publish", *delta.options, delta.write(scratch / "delta")).json()["version"]
    cluster.assert_serves(patched, delta.applied_to(RETAINED[6]), gone=EVER_WRITTEN)
    restored = cluster.ask("rollback", "--to", 3).json()["version"]
    cluster.assert_serves(restored, RETAINED[3], gone=EVER_WRITTEN)
    assert 6 < patched < restored
    return {patched: delta.applied_to(RETAINED[6]), restored: RETAINED[3]}


def upgrade(scratch: Path, stored_format: int, etcd: str) -> None:
    set_up_namespaces()
    with tarfile.open(contents.ARCHIVES[stored_format]) as archive:
        archive.extractall(scratch, filter="data")
    cluster = Cluster(scratch)
    if etcd == "intact":
        restore_etcd(cluster, {contents.CATALOG_KEY: (scratch / contents.ETCD_CATALOG).read_bytes()})
    elif etcd == "erased for a restore":
        start_stamped(cluster, cluster.names("shard"))
    cluster.up()
    cluster.await_health()

    versions = cluster.ask("versions").json()
    assert [(each["version"], each["content"]) for each in versions] == [(1, 1), (3, 2), (5, 5), (6, 4)]
    assert versions[0]["label"] == "überall"
    cluster.assert_serves(6, RETAINED[6])
    assert_retains(cluster, RETAINED)
    assert_keys_are_remembered(cluster, scratch)
    made = publish_a_delta_and_roll_back(cluster, scratch)

    # What the new programs stored on top of the old files opens too.
    cluster.kill(*cluster.processes())
    cluster.up()
    assert_retains(cluster, made | {6: RETAINED[6]})
    cluster.remove()


@pytest.mark.parametrize("etcd", ["intact", "lost", "erased for a restore"])
@pytest.mark.parametrize("stored_format", contents.ARCHIVES)
def test_a_cluster_of_an_earlier_release_opens_whole(tmp_path: Path, stored_format: int, etcd: str) -> None:
    run_in_namespaces("tests.golden.test_upgrade", tmp_path, str(stored_format), etcd)


if __name__ == "__main__":
    upgrade(Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3])
