"""Disks that went back in time, or came from another cluster, when nothing that runs can tell."""

import contextlib
import signal
import time
from typing import Any

import grpc

import sheaf
from tests.checker.service import eventually, finish
from tests.interfaces.grpc_caller import load_messages
from tests.scenarios.support import Cluster, assert_refused, new_rows, replicas


def start_with_one_version(cluster: Cluster) -> None:
    cluster.up("--shards", 1, "--routers", 0)
    cluster.publish({"t": new_rows(range(10))})


def publish_another(cluster: Cluster) -> int:
    return cluster.publish({"t": new_rows(range(10))})


def back_up(cluster: Cluster, names: list[str]) -> None:
    cluster.kill(*cluster.processes())
    for name in names:
        cluster.back_up(name)
    cluster.up()


def back_up_paused(cluster: Cluster, names: list[str]) -> None:
    cluster.signal(signal.SIGSTOP, *names)
    for name in names:
        cluster.back_up(name)
    cluster.signal(signal.SIGCONT, *names)


def test_a_restore_that_no_reader_outlives_reuses_no_number(unstarted: Cluster) -> None:
    start_with_one_version(unstarted)
    back_up(unstarted, disks := unstarted.names("etcd", "shard"))
    seen = publish_another(unstarted)

    unstarted.kill(*unstarted.processes())
    for name in disks:
        unstarted.restore(name)
    unstarted.up()

    assert publish_another(unstarted) > seen


def test_etcd_and_a_disk_of_the_same_moment_outvote_no_witness(unstarted: Cluster) -> None:
    start_with_one_version(unstarted)
    old, away, stale = replicas(0)
    unstarted.kill(stale)
    back_up_paused(unstarted, disks := [old, *unstarted.names("etcd")])
    seen = publish_another(unstarted)

    unstarted.kill(old, away, *unstarted.control_plane())
    for name in disks:
        unstarted.restore(name)
    unstarted.start(old, stale, *unstarted.control_plane())

    assert_refused(
        unstarted.ask("publish", unstarted.folder({"t": new_rows(range(10))})), "unavailable", away
    )
    for command in ("versions", "models", "history"):
        assert "versions may exist that are not shown" in unstarted.ask(command).err
    unstarted.start(away)
    assert eventually(lambda: unstarted.status()["version"] == seen)
    assert publish_another(unstarted) > seen


def test_a_backup_of_etcd_gives_no_proof_to_nodes_whose_loss_was_accepted(unstarted: Cluster) -> None:
    start_with_one_version(unstarted)
    survivor, *lost = replicas(0)
    unstarted.kill(*lost, *unstarted.control_plane())
    for name in unstarted.names("etcd"):
        unstarted.back_up(name)
    unstarted.start(*unstarted.control_plane())
    eventually(lambda: unstarted.status()["awaited"] == lost)
    unstarted.ask("recover", "--accept-loss", *lost).json()

    unstarted.kill(survivor, *unstarted.control_plane())
    for name in unstarted.names("etcd"):
        unstarted.restore(name)
    unstarted.start(*lost, *unstarted.control_plane())

    assert unstarted.ask("publish", unstarted.folder({"t": new_rows(range(10))})).code != "ok"


def test_a_commit_in_the_snapshots_takes_a_new_number(unstarted: Cluster) -> None:
    unstarted.up("--shards", 2, "--routers", 0)
    publish_another(unstarted)
    cancelled, kept = ({"t": new_rows(range(10))} for _ in range(2))
    unstarted.ask("draft begin", "--key", "k", "--parts", 1, "t=4,float32").json()
    unstarted.ask("draft write", "--key", "k", "--part", 0, unstarted.folder(cancelled)).json()
    unstarted.signal(signal.SIGSTOP, *(slow := replicas(1, (1, 2))))  # The seal waits for them.
    commit = unstarted.begin("draft commit", "--key", "k")
    time.sleep(2)
    unstarted.signal(signal.SIGSTOP, *(everything := list(unstarted.processes())))
    for name in (disks := unstarted.names("etcd", "shard")):
        unstarted.back_up(name)
    unstarted.signal(signal.SIGCONT, *set(everything) - set(slow))
    unstarted.ask("draft cancel", "--key", "k")
    unstarted.signal(signal.SIGCONT, *slow)
    finish(commit)
    seen = unstarted.publish(kept)

    unstarted.kill(*everything)
    for name in disks:
        unstarted.restore(name)
    unstarted.up()

    assert eventually(lambda: not unstarted.status()["drafts"])
    assert unstarted.status()["version"] != seen
    assert publish_another(unstarted) > seen


def list_models(cluster: Cluster) -> Any:
    address = cluster.processes()["router-0"]["grpc_address"]
    with grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)]) as channel:
        reply = channel.unary_unary("/sheaf.v1.Sheaf/ListModels")(b"", 30)
    return load_messages(cluster.path.parent).ListModelsResponse.FromString(reply)


def restore_under_the_router(cluster: Cluster, disks: list[str]) -> None:
    cluster.kill(*cluster.names("controller"), *disks)
    for name in disks:
        cluster.restore(name)
    cluster.start(*cluster.names("controller"), *disks)


def test_a_router_does_not_vouch_for_a_lost_history(unstarted: Cluster) -> None:
    """Both restores elect a leader in the same epoch, and the router keeps the first one's view."""
    unstarted.up("--shards", 1, "--routers", 1, "--router-threads", 1, "--insecure")
    unstarted.model = "withdrawn"
    publish_another(unstarted)
    back_up_paused(unstarted, disks := unstarted.names("etcd", "shard"))
    restore_under_the_router(unstarted, disks)
    for _ in range(3):
        publish_another(unstarted)

    with sheaf.Client(unstarted.path, model="withdrawn", path="routers") as client:
        restore_under_the_router(unstarted, disks)
        unstarted.ask("drop-model", "--force", "withdrawn").json()

        with contextlib.suppress(sheaf.SheafError):
            assert client.describe().in_doubt
    listed = list_models(unstarted)
    assert listed.in_doubt or "withdrawn" not in [model.name for model in listed.models]

    publish_another(unstarted)
    assert eventually(lambda: not list_models(unstarted).in_doubt)
