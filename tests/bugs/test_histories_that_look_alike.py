"""Each run looks to Sheaf like a harmless one. journal/histories-that-look-alike.md has the pairs."""

import pytest

from tests.bugs.support import StillBrokenError, must_hold
from tests.checker.service import eventually, finish, spawn
from tests.scenarios.restoring import draw_founding, put_back, take_snapshots
from tests.scenarios.support import Cluster, Tables, new_rows, replicas

SEATED = replicas(0)
SHAPE = ("--shards", 1, "--routers", 0)

pytestmark = pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="a harmless run looks the same")


def rows() -> Tables:
    return {"t": new_rows(range(10))}


def lose_a_version_with_etcd_in_step(cluster: Cluster) -> int:
    disks = cluster.names("etcd", "shard")
    cluster.manage("down").json()
    for name in disks:
        cluster.back_up(name)
    cluster.up()
    lost = cluster.publish(rows())
    cluster.kill(*cluster.processes())
    for name in disks:
        cluster.restore(name)
    cluster.up()
    return lost


def test_a_delta_needs_its_base_after_nodes_and_etcd_have_gone_back_together(unstarted: Cluster) -> None:
    unstarted.up(*SHAPE)
    unstarted.publish(rows())
    lose_a_version_with_etcd_in_step(unstarted)
    reply = unstarted.ask("publish", "--delta", unstarted.folder(rows()))
    assert reply.code in ("ok", "conflict"), reply
    must_hold(reply.code == "conflict", reply)


def test_version_1_is_not_given_again_then(unstarted: Cluster) -> None:
    unstarted.up(*SHAPE)
    lost = lose_a_version_with_etcd_in_step(unstarted)
    must_hold(unstarted.publish(rows()) != lost, lost)


def test_a_node_that_was_left_out_does_not_undo_an_unstamped_restore(unstarted: Cluster) -> None:
    unstarted.up(*SHAPE)
    wanted = unstarted.publish(rows())
    take_snapshots(unstarted, SEATED[:2])
    unstarted.await_health()
    unstarted.publish(rows())
    put_back(unstarted, SEATED[:2])
    unstarted.up()
    unstarted.await_health()
    must_hold(unstarted.status()["version"] == wanted, unstarted.status()["version"])


def test_an_earlier_clusters_disk_does_not_pass_for_the_last_survivor(unstarted: Cluster) -> None:
    cluster = unstarted
    cluster.up(*SHAPE)
    cluster.publish(rows())
    cluster.kill(*cluster.processes())
    cluster.back_up(SEATED[0])
    for name in cluster.names("etcd", "shard"):
        cluster.wipe(name)
    cluster.up()
    cluster.kill(*cluster.processes())
    cluster.restore(SEATED[0])
    cluster.start(SEATED[0])
    must_hold(not eventually(lambda: cluster.lookup({"t": [1]}).code == "ok"), "the earlier cluster's rows")


def test_a_new_reader_does_not_follow_a_rehearsal_that_alone_answers_at_its_seeds(unstarted: Cluster) -> None:
    cluster = unstarted
    cluster.up(*SHAPE)
    cluster.publish(rows())
    take_snapshots(cluster, SEATED)
    put_back(cluster, SEATED)
    founding = draw_founding(cluster)
    for name in SEATED:
        finish(spawn("restore", "--rehearsal", "--id", founding, "--json", cluster.data(name))).json()
    cluster.up()
    cluster.publish(rows())
    cluster.kill(*cluster.control_plane())
    must_hold(cluster.lookup({"t": [1]}).code != "ok", "the rehearsal's rows")


def test_init_founds_no_second_cluster_while_the_disks_of_the_first_are_away(unstarted: Cluster) -> None:
    cluster = unstarted
    cluster.up(*SHAPE)
    cluster.kill(*cluster.processes())
    for name in cluster.names("etcd", "shard"):
        cluster.back_up(name)
        cluster.wipe(name)
    cluster.start(*cluster.control_plane(), *SEATED)
    reply = cluster.ask("init", "--if-new")
    must_hold(reply.code != "ok", reply)


def test_publishing_resumes_after_one_reboot_beside_a_dead_witness(unstarted: Cluster) -> None:
    cluster = unstarted
    cluster.up(*SHAPE)
    cluster.publish(rows())
    cluster.kill(*SEATED[1:], *cluster.names("controller"))
    cluster.start(SEATED[1], *cluster.names("controller"))
    reply = cluster.ask("publish", cluster.folder(rows()))
    assert reply.code == "ok" or "witnesses" in reply.err, reply
    must_hold(reply.code == "ok", reply)


def test_publishing_resumes_after_a_power_cut_that_one_witness_does_not_survive(unstarted: Cluster) -> None:
    cluster = unstarted
    cluster.up(*SHAPE)
    cluster.publish(rows())
    cluster.await_health()
    cluster.kill(*cluster.processes())
    cluster.start(*cluster.control_plane(), *SEATED[1:])
    reply = cluster.ask("publish", cluster.folder(rows()))
    assert reply.code == "ok" or "witnesses" in reply.err, reply
    must_hold(reply.code == "ok", reply)
