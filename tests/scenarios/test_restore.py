"""Restores from snapshots, under routers and readers that keep running."""

import os
from collections.abc import Callable
from pathlib import Path
from typing import get_args

import grpc
import numpy as np
import pytest

import sheaf
from sheaf.client import LookupPath
from tests.checker.service import eventually
from tests.interfaces.grpc_caller import load_messages
from tests.scenarios.restoring import draw_founding, put_back, restore, stamp, stamp_all, take_snapshots
from tests.scenarios.support import EITHER_MODEL, Cluster, Table, assert_refused, new_rows, replicas

IDS = range(40)
NODES = replicas(0)
SHAPE = ("--shards", 1, "--routers", 1, "--router-threads", 1)
DEADLINE_S = 2
WARMING_LOOKUPS = 200
AN_ID = "ab" * 16

# The version and its rows, or None if the lookup failed.
Reader = Callable[[], tuple[int, bytes] | None]


def library_reader(config: Path, model: str, path: LookupPath) -> Reader:
    client = sheaf.Client(config, model=model, path=path)

    def read() -> tuple[int, bytes] | None:
        try:
            result = client.lookup({"t": np.array(IDS)}, deadline_ms=DEADLINE_S * 1000)
        except sheaf.SheafError:
            return None
        return result.version, result["t"].tobytes()

    return read


def grpc_reader(cluster: Cluster) -> Reader:
    """It sends back the version and the cluster of its last answer, as the manual says."""
    messages = load_messages(cluster.path.parent)
    address = cluster.processes()["router-0"]["grpc_address"]
    channel = grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)])
    request = messages.LookupRequest(tables=[{"table": "t", "ids": IDS}], model=cluster.model, min_version=0)

    def read() -> tuple[int, bytes] | None:
        try:
            reply = channel.unary_unary("/sheaf.v1.Sheaf/Lookup")(request.SerializeToString(), DEADLINE_S)
        except grpc.RpcError:
            return None
        answer = messages.LookupResponse.FromString(reply)
        request.min_version, request.cluster = answer.version, answer.cluster
        return answer.version, answer.tables[0].rows

    return read


def every_reader(cluster: Cluster) -> dict[str, Reader]:
    readers = {path: library_reader(cluster.path, cluster.model, path) for path in get_args(LookupPath)}
    return {**readers, "grpc": grpc_reader(cluster)}


def await_rows(readers: dict[str, Reader], version: int, table: Table) -> None:
    """A reader may fail for a while, but its first answer must be this one. It then fills its cache."""
    for name, read in readers.items():

        def answers(name: str = name, read: Reader = read) -> bool:
            answer = read()
            assert answer in (None, (version, b"".join(table.values()))), name
            return answer is not None

        assert eventually(answers), name
        for _ in range(WARMING_LOOKUPS):
            answers()


def publish_to(readers: dict[str, Reader], cluster: Cluster) -> tuple[int, Table]:
    version = cluster.publish({"t": (table := new_rows(IDS))})
    await_rows(readers, version, table)
    return version, table


def roll_back(cluster: Cluster, version: int) -> int:
    return int(cluster.ask("rollback", "--to", version).json()["version"])


def change_etcd(cluster: Cluster, change: Callable[[str], None]) -> None:
    cluster.kill(*cluster.control_plane())
    for name in cluster.names("etcd"):
        change(name)
    cluster.start(*cluster.control_plane())


def warnings_of(cluster: Cluster) -> str:
    reply = cluster.ask("status")
    return "\n".join(reply.json()["warnings"]) if reply.code == "ok" else ""


@EITHER_MODEL
def test_running_readers_follow_every_restore_and_keep_their_floor(unstarted: Cluster) -> None:
    cluster = unstarted
    cluster.up(*SHAPE, "--insecure")
    kept = cluster.publish({"t": (rows := new_rows(IDS))})
    readers = every_reader(cluster)
    # The original's snapshots, the same again, and then those of the cluster that this made.
    for takes_snapshots in (True, False, True):
        if takes_snapshots:
            kept, rows = publish_to(readers, cluster)
            take_snapshots(cluster, NODES)
        lost, _ = publish_to(readers, cluster)

        restore(cluster, NODES)

        cluster.assert_serves(kept, {"t": rows})
        assert [read() for read in readers.values()] == [None] * len(readers)
        again = roll_back(cluster, kept)
        assert again > lost
        await_rows(readers, again, rows)


def test_readers_of_a_dropped_model_resume_once_a_restore_brings_it_back(unstarted: Cluster) -> None:
    cluster = unstarted
    cluster.model = "ctr"
    cluster.up(*SHAPE, "--insecure")
    version = cluster.publish({"t": (rows := new_rows(IDS))})
    await_rows(readers := every_reader(cluster), version, rows)
    take_snapshots(cluster, NODES)
    cluster.ask("drop-model", "--force", "ctr").json()
    assert eventually(lambda: not any(read() for read in readers.values()))

    restore(cluster, NODES)

    await_rows(readers, version, rows)


def test_a_node_that_was_left_out_holds_no_reader_back_and_joins_once_it_is_wiped(unstarted: Cluster) -> None:
    cluster, (left_out, *restored) = unstarted, NODES
    cluster.up(*SHAPE)
    kept = cluster.publish({"t": (rows := new_rows(IDS))})
    readers = {path: library_reader(cluster.path, cluster.model, path) for path in get_args(LookupPath)}
    take_snapshots(cluster, restored)
    publish_to(readers, cluster)

    restore(cluster, restored)
    cluster.start(left_out)

    assert eventually(lambda: left_out in str(cluster.ask("recover").json()["foreign"]))
    cluster.assert_serves(kept, {"t": rows})
    assert eventually(lambda: not any(read() for read in readers.values()))
    cluster.ask("recover", "--accept-loss", left_out).json()
    await_rows(readers, roll_back(cluster, kept), rows)
    cluster.kill(left_out)
    cluster.wipe(left_out)
    cluster.start(left_out)
    cluster.await_health()


def test_snapshots_of_different_moments_keep_the_only_version_that_they_have_whole(
    unstarted: Cluster,
) -> None:
    """Even beside the old etcd, by whose catalog that version is retired."""
    cluster, old = unstarted, {"t": new_rows(range(100))}
    cluster.up("--shards", 2, "--routers", 1, "--router-threads", 1)
    whole = cluster.publish(old, "--lanes", 1)
    cluster.await_health()
    take_snapshots(cluster, replicas(0))
    torn = cluster.publish({"t": new_rows(range(100))})
    cluster.await_health()
    take_snapshots(cluster, replicas(1))
    cluster.configure({"controller": "keep_versions = 1\nretire_after_s = 1"})
    cluster.ask("keep-versions", "--set", 1).json()
    assert eventually(lambda: cluster.status()["retained"] == [torn])
    change_etcd(cluster, cluster.back_up)

    put_back(cluster, nodes := cluster.names("shard"))
    stamp_all(cluster, draw_founding(cluster), nodes)
    change_etcd(cluster, cluster.restore)
    cluster.start(*nodes)
    assert eventually(lambda: warnings_of(cluster).count("erase etcd") >= len(nodes)), cluster.status()
    change_etcd(cluster, cluster.wipe)

    assert eventually(lambda: (status := cluster.status())["leader"] and not status["awaited"])
    assert not eventually(lambda: cluster.status()["retained"] != [whole, torn], 5)
    cluster.assert_serves(roll_back(cluster, whole), old)


def test_status_shows_a_mistyped_id_and_a_second_stamp_mends_it(unstarted: Cluster) -> None:
    cluster = unstarted
    cluster.up(*SHAPE, "--insecure")
    kept = cluster.publish({"t": (rows := new_rows(IDS))})
    take_snapshots(cluster, NODES)
    publish_to(readers := every_reader(cluster), cluster)
    put_back(cluster, NODES)
    founding = draw_founding(cluster)
    stamp_all(cluster, AN_ID, NODES)
    cluster.start(*NODES)

    assert eventually(lambda: AN_ID in cluster.status()["cluster"])
    assert eventually(lambda: all(each in warnings_of(cluster) for each in (AN_ID, f"--id {founding}")))
    assert "run sheaf init" not in warnings_of(cluster)

    cluster.kill(*NODES)
    stamp_all(cluster, founding, NODES)
    cluster.start(*NODES)
    await_rows(readers, roll_back(cluster, kept), rows)


def test_readers_that_outlive_an_unstamped_restore_to_before_version_1_get_a_higher_number(
    unstarted: Cluster,
) -> None:
    cluster = unstarted
    cluster.up(*SHAPE, "--insecure")
    cluster.kill(*(servers := cluster.names("controller", "etcd", "shard")))
    for name in (disks := cluster.names("etcd", "shard")):
        cluster.back_up(name)
    cluster.up()
    rows = new_rows(IDS)
    assert cluster.publish({"t": rows}) == 1
    await_rows(readers := every_reader(cluster), 1, rows)

    cluster.kill(*servers)
    for name in disks:
        cluster.restore(name)
    cluster.start(*servers)

    assert eventually(lambda: cluster.ask("recover").json()["next_version"] > 1)
    publish_to(readers, cluster)


def test_the_commands_refuse_what_is_no_restore_and_change_nothing(
    unstarted: Cluster, tmp_path: Path
) -> None:
    cluster, tables = unstarted, {"t": new_rows(IDS)}
    cluster.up(*SHAPE)
    version, folder = cluster.publish(tables), cluster.data(NODES[0])

    assert_refused(cluster.ask("init", "--restore"), "conflict", "already exists")
    assert_refused(stamp(AN_ID, folder), "conflict", "another process is using")
    cluster.kill(NODES[0])
    for bad in ("ab", "0" * 32, "g" * 32):
        assert_refused(stamp(bad, folder), "invalid_argument", "sheaf init --restore")
    assert_refused(stamp(cluster.status()["cluster"].split("/")[1], folder), "conflict", "ID of its own")
    assert_refused(stamp(AN_ID, folder.parent), "not_found", "no shard node's data")
    assert_refused(stamp(AN_ID, tmp_path / "absent"), "not_found", "absent")
    assert not (tmp_path / "absent").exists()

    cluster.start(NODES[0])
    cluster.await_health()
    cluster.assert_serves(version, tables)


@pytest.mark.skipif(os.geteuid() != 0, reason="NEEDS ROOT to give a file away")
def test_a_folder_is_stamped_only_by_the_user_who_owns_its_files(tmp_path: Path) -> None:
    (tmp_path / "catalog").touch()
    os.chown(tmp_path / "catalog", 1234, 1234)
    assert_refused(stamp(AN_ID, tmp_path), "permission_denied", "user 1234")
