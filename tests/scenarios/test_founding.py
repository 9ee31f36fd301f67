"""Only `sheaf init` founds a cluster, and only where no disk has one."""

import json
import re

import grpc
import pytest

from tests.checker.service import PATIENCE_S, eventually, finish
from tests.interfaces.grpc_caller import load_messages
from tests.scenarios.support import DEADLINE, EVERY_WAY, Cluster, assert_refused, new_rows, replicas


def set_seeds(cluster: Cluster, name: str, addresses: list[str]) -> None:
    config = cluster.config(name)
    config.write_text(
        f"seeds = {json.dumps(addresses)}\n" + re.sub(r"(?m)^seeds = .*\n", "", config.read_text())
    )


def erase(cluster: Cluster) -> None:
    cluster.kill(*cluster.processes())
    for name in cluster.names("etcd", "shard"):
        cluster.wipe(name)


def launch(cluster: Cluster, *names: str) -> None:
    """As a service manager would, with no init."""
    cluster.manage("launch", *names).json()


def test_of_many_inits_one_founds_the_cluster_and_the_rest_say_so(unstarted: Cluster) -> None:
    cluster, tables = unstarted, {"t": new_rows(range(10))}
    cluster.up("--shards", 1, "--routers", 1, "--router-threads", 1)
    erase(cluster)
    launch(cluster, *set(cluster.processes()) - {"shard-0-2"})
    assert eventually(
        lambda: (reply := cluster.ask("status")).code == "ok" and len(reply.json()["nodes"]) == 2
    )
    assert_refused(cluster.ask("init", "--if-new", "--wait", 1), "unavailable", "lacks nodes")
    launch(cluster, "shard-0-2")
    cluster.await_health()
    assert "sheaf init" in "".join(cluster.status()["warnings"])
    assert_refused(cluster.ask("keep-versions", "--set", 3), "conflict", "sheaf init")
    assert_refused(cluster.ask("versions"), "unavailable", "sheaf init")

    running = [cluster.begin("init", "--if-new") for _ in range(6)]
    replies = [finish(each).json() for each in running]
    assert sum(reply["founded"] for reply in replies) == 1
    [identity] = {reply["id"] for reply in replies}
    version = cluster.publish(tables)
    assert len(str(version)) == 13

    cluster.kill(*cluster.control_plane(), "shard-0-0")
    for name in *cluster.names("etcd"), "shard-0-0":
        cluster.wipe(name)
    launch(cluster, *cluster.control_plane(), "shard-0-0")
    assert_refused(cluster.ask("init", "--wait", 100), "conflict", identity)
    assert cluster.ask("init", "--if-new").json() == replies[0] | {"founded": False}
    cluster.await_health()
    cluster.assert_serves(version, tables)


def test_empty_nodes_found_no_second_cluster_although_they_are_each_others_seeds(unstarted: Cluster) -> None:
    cluster, new = unstarted, [f"spare-{number}" for number in range(3)]
    cluster.up("--shards", 1, "--routers", 0, "--spares", 3)
    cluster.publish(tables := {"t": new_rows(range(10))})
    cluster.kill(*cluster.processes())
    for name in *new, *cluster.names("etcd"):
        cluster.wipe(name)
    for name in new:
        set_seeds(cluster, name, [cluster.processes()[seed]["address"] for seed in new])
    cluster.start(*cluster.control_plane(), *new)

    assert eventually(lambda: cluster.ask("status").code == "ok" and not cluster.status()["under_replicated"])
    assert_refused(cluster.ask("publish", cluster.folder(tables)), "unavailable", "no catalog yet")
    assert_refused(cluster.ask("keep-versions", "--set", 3), "conflict", "no catalog yet")

    cluster.start(*replicas(0))
    assert eventually(lambda: cluster.status()["version"] == 1)
    assert cluster.publish({"t": new_rows(range(10))}) > 10**12


def test_an_erased_local_cluster_is_founded_anew_and_repeats_no_number(unstarted: Cluster) -> None:
    cluster = unstarted
    cluster.up("--shards", 1, "--routers", 0)
    first = cluster.publish({"t": new_rows(range(10))})
    erase(cluster)
    cluster.up()
    second = cluster.publish({"t": new_rows(range(10))})
    erase(cluster)
    cluster.start(*cluster.control_plane())
    for name in replicas(0):
        cluster.start(name)
    assert 1 == first < second < cluster.publish({"t": new_rows(range(10))})


def test_a_local_cluster_gives_up_erased_disks_by_itself_only_while_it_is_unused(unstarted: Cluster) -> None:
    cluster, erased = unstarted, replicas(0, (0, 1))

    def replace_disks() -> None:
        cluster.kill(*erased)
        for name in erased:
            cluster.wipe(name)

    cluster.up("--shards", 1, "--routers", 0)
    replace_disks()
    cluster.start(*erased)
    cluster.publish({"t": new_rows(range(10))})
    cluster.await_health()
    replace_disks()
    cluster.up()
    assert cluster.status()["awaited"] == erased


def test_an_installers_init_does_not_take_an_awaited_restore_for_a_cluster(unstarted: Cluster) -> None:
    unstarted.up("--shards", 1, "--routers", 0)
    erase(unstarted)
    unstarted.start(*unstarted.control_plane())
    identity = unstarted.ask("init", "--restore", "--wait", 100).json()["id"]
    assert_refused(unstarted.ask("init", "--if-new"), "conflict", identity)


def test_up_founds_a_cluster_whose_nodes_have_run_without_one(unstarted: Cluster) -> None:
    """Earlier releases left a folder so until its first publish."""
    cluster = unstarted
    cluster.up("--shards", 1, "--routers", 1, "--router-threads", 1)
    erase(cluster)
    launch(cluster, *cluster.processes())
    cluster.await_health()
    cluster.kill(*cluster.processes())
    cluster.up()
    tables = {"t": new_rows(range(10))}
    cluster.assert_serves(cluster.publish(tables), tables)


def test_a_cluster_that_is_up_publishes_without_its_first_leader_and_a_seed(unstarted: Cluster) -> None:
    cluster = unstarted
    cluster.up("--shards", 1, "--routers", 0, "--spares", 1)
    cluster.kill("spare-0", *cluster.names("controller"))
    cluster.start(*cluster.names("controller"))
    assert cluster.publish({"t": new_rows(range(10))}) == 1


def test_seeds_may_go_by_other_addresses_than_they_advertise(unstarted: Cluster) -> None:
    cluster = unstarted
    cluster.up("--shards", 1, "--routers", 0)
    names = replicas(0)
    seeds = [cluster.processes()[name]["address"].replace("127.0.0.1", "localhost") for name in names]
    cluster.kill(*names)
    for name in names:
        set_seeds(cluster, name, seeds)
    cluster.kill(*cluster.names("controller"))
    cluster.start(*cluster.names("controller"), *names)
    assert cluster.publish({"t": new_rows(range(10))}) == 1


def test_status_asks_the_seeds_when_the_leader_has_heard_of_no_cluster(unstarted: Cluster) -> None:
    cluster = unstarted
    cluster.up("--shards", 1, "--routers", 0)
    cluster.publish({"t": new_rows(range(10))})
    cluster.kill(*cluster.processes())
    for name in cluster.names("etcd"):
        cluster.wipe(name)
    for name in replicas(0):  # They know only an address at which no controller answers.
        nowhere = json.dumps([cluster.processes()[name]["http_address"]])
        config = cluster.config(name)
        config.write_text(re.sub(r"(?m)^controllers = .*$", f"controllers = {nowhere}", config.read_text()))
    cluster.start(*cluster.processes())

    def tells_both() -> bool:
        status = cluster.status()
        return status["version"] == 1 and "has no catalog yet" in "".join(status["warnings"])

    assert eventually(tells_both, 60), cluster.status()


def test_status_awaits_the_seeds_when_no_node_answers_it_or_the_blank_leader(unstarted: Cluster) -> None:
    cluster = unstarted
    cluster.up("--shards", 1, "--routers", 0)
    cluster.publish({"t": new_rows(range(10))})
    addresses = {node["address"] for node in cluster.status()["nodes"]}
    cluster.kill(*cluster.processes())
    for name in cluster.names("etcd"):
        cluster.wipe(name)
    cluster.start(*cluster.names("etcd"), *cluster.names("controller"))

    assert eventually(lambda: cluster.ask("status").code == "ok", 60)
    awaited = set(cluster.status()["awaited"])
    assert awaited
    assert awaited <= addresses
    assert "versions may exist" in cluster.ask("recover").err
    controllers = cluster.names("controller")
    assert eventually(
        lambda: any(cluster.metric(name, "sheaf_controller_awaited_nodes") for name in controllers), 30
    )

    # Nor does an empty node that comes and goes end the alert.
    empty = cluster.names("shard")[0]
    cluster.wipe(empty)
    cluster.start(empty)
    assert eventually(
        lambda: any(cluster.metric(name, "sheaf_controller_awaited_nodes") == 2 for name in controllers), 30
    )
    cluster.kill(empty)
    assert eventually(
        lambda: any(cluster.metric(name, "sheaf_controller_awaited_nodes") == 3 for name in controllers), 30
    )


def test_accepting_a_loss_knows_seeds_by_other_addresses(unstarted: Cluster) -> None:
    cluster = unstarted
    cluster.up("--shards", 1, "--routers", 0)
    cluster.publish({"t": new_rows(range(10))})
    client = cluster.path / "client.toml"
    seeds = re.findall(r"(?m)^seeds = .*$", client.read_text())[0]
    client.write_text(client.read_text().replace(seeds, seeds.replace("127.0.0.1", "localhost")))
    cluster.kill(*(lost := replicas(0, (1, 2))))
    assert eventually(lambda: cluster.status()["awaited"] == lost)
    assert cluster.ask("recover", "--accept-loss", *lost).json()["next_version"] > 10**12


def test_a_leader_that_finds_etcd_empty_lets_no_router_vouch_for_an_old_version(unstarted: Cluster) -> None:
    """It counts its epochs from 1 again, as the leader of the router's view did."""
    cluster, stale = unstarted, replicas(0)[2]
    cluster.up("--shards", 1, "--routers", 1)
    (router,) = cluster.names("router")
    cluster.publish({"t": new_rows([1])})
    cluster.await_health()
    cluster.kill(stale)
    cluster.publish({"t": new_rows([1])})
    cluster.kill(*cluster.processes())
    for name in cluster.names("etcd"):
        cluster.wipe(name)
    nowhere, config = json.dumps([cluster.processes()[stale]["http_address"]]), cluster.config(stale)
    config.write_text(re.sub(r"(?m)^controllers = .*$", f"controllers = {nowhere}", config.read_text()))
    cluster.start(*cluster.control_plane(), stale, router)

    def is_unmarked() -> bool:
        reply = cluster.lookup({"t": [1]}, "--routed")
        return reply.code == "ok" and not reply.json()["in_doubt"]

    controllers = cluster.names("controller")
    assert eventually(lambda: any(cluster.metric(name, "sheaf_controller_leader") for name in controllers))
    assert eventually(lambda: cluster.lookup({"t": [1]}, "--routed").code == "ok")
    assert not eventually(is_unmarked, 5)


def test_servers_that_have_lost_everything_do_not_say_that_a_model_does_not_exist(unstarted: Cluster) -> None:
    cluster, (wiped, *away) = unstarted, replicas(0)
    cluster.model = "ctr"
    cluster.up("--shards", 1, "--routers", 1, "--insecure")
    version = cluster.publish({"t": (rows := new_rows([1]))})
    cluster.kill(*cluster.processes())
    for name in (wiped, *cluster.names("etcd")):
        cluster.wipe(name)
    cluster.start(*cluster.control_plane(), wiped, *cluster.names("router"))

    assert eventually(lambda: wiped in cluster.ask("status").out)
    assert eventually(lambda: "there is no model" in cluster.lookup({"t": [1]}, "--direct", *DEADLINE).err)
    for way in EVERY_WAY:
        assert cluster.lookup({"t": [1]}, *way, *DEADLINE).code == "unavailable"
    assert cluster.ask("export", "--model", "ctr", cluster.path.parent / "export").code == "unavailable"
    request = load_messages(cluster.path.parent).LookupRequest(
        tables=[{"table": "t", "ids": [1]}], model="ctr", min_version=0
    )
    address = cluster.processes()["router-0"]["grpc_address"]
    with (
        grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)]) as channel,
        pytest.raises(grpc.RpcError) as failure,
    ):
        channel.unary_unary("/sheaf.v1.Sheaf/Lookup")(request.SerializeToString(), PATIENCE_S)
    assert failure.value.code() == grpc.StatusCode.UNAVAILABLE
    cluster.start(*away)
    cluster.assert_serves(version, {"t": rows})
