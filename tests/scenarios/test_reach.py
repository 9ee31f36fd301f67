"""What `status` says of servers that cannot be reached."""

import json
import re

from tests.checker.service import eventually
from tests.scenarios.support import Cluster, new_rows, replicas


def unreached(cluster: Cluster) -> str:
    return "".join(warning for warning in cluster.status()["warnings"] if "`advertise`" in warning)


def advertise(cluster: Cluster, addresses: dict[str, str]) -> None:
    cluster.kill(*addresses)
    for name, address in addresses.items():
        config = cluster.config(name)
        config.write_text(f'advertise = "{address}"\n{config.read_text()}')
    cluster.start(*addresses)


def await_warning(cluster: Cluster, addresses: dict[str, str], count: str) -> None:
    def warns() -> bool:
        warning = unreached(cluster)
        return count in warning and all(f"{name} at {at}" in warning for name, at in addresses.items())

    assert eventually(warns), cluster.status()


def test_status_names_the_servers_that_advertise_a_wrong_address(cluster: Cluster) -> None:
    cluster.await_health()
    assert eventually(lambda: not unreached(cluster))
    processes = cluster.processes()
    [router] = cluster.names("router")

    wrong = {name: processes[name]["http_address"] for name in replicas(0)}
    wrong[router] = processes["shard-1-0"]["address"]
    advertise(cluster, wrong)
    await_warning(cluster, wrong, "4 of the 7")
    assert "shard-1-0 answers there" in cluster.ask("status").out

    # As from a host that reaches only the controllers.
    rest = {name: processes[name]["http_address"] for name in replicas(1)}
    advertise(cluster, rest)
    await_warning(cluster, wrong | rest, "7 of the 7")

    # The leader finds it by itself, for its page and its metrics.
    def leader_warns() -> bool:
        status = cluster.status()
        said = any("7 running servers do not answer the leader" in warning for warning in status["warnings"])
        return said and cluster.metric(status["leader"], "sheaf_controller_warnings") > 0

    assert eventually(leader_warns), cluster.status()


def test_a_new_leader_too_counts_shards_that_nobody_reaches_as_unavailable(cluster: Cluster) -> None:
    cluster.publish({"t": new_rows(range(10))})
    processes = cluster.processes()
    cluster.kill(*cluster.names("controller"))
    advertise(cluster, {name: processes[name]["http_address"] for name in cluster.names("shard")})
    cluster.start(*cluster.names("controller"))

    def is_counted() -> bool:
        reply = cluster.ask("status")
        return "6 running servers do not answer the leader" in reply.out and reply.json()["unavailable"] == 2

    assert eventually(is_counted), cluster.ask("status")


def test_without_leader_or_replicas_the_commands_claim_nothing_false(cluster: Cluster) -> None:
    cluster.publish({"t": new_rows(range(10))})
    name = cluster.status()["cluster"]
    cluster.kill(*cluster.names("controller"))
    assert cluster.status()["cluster"] == name
    assert "warning: this is what the shard nodes say" in cluster.ask("versions").err
    cluster.kill(*cluster.names("shard"))
    explained = cluster.ask("explain", "t=7")
    assert explained.code == "unavailable"
    assert json.loads(explained.out)["agree"] is False


def test_a_cluster_that_is_down_says_how_many_seeds_were_tried(cluster: Cluster) -> None:
    cluster.kill(*cluster.processes())
    listed = re.findall(r"^(?:seeds|routers) = \[[^]]*\]", (cluster.path / "client.toml").read_text(), re.M)
    count = "".join(listed).count("127.0.0.1:")
    assert count > 1
    assert f"no seed answers ({count} tried)" in cluster.ask("status").err
