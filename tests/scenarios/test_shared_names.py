"""One name for all the servers of a role, as a headless service gives. Its first address always hangs."""

import re
import socket
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest

from tests.checker.service import eventually, spawn
from tests.scenarios.namespaces import run_in_namespaces, set_up_namespaces
from tests.scenarios.support import Cluster, new_rows

NAME = "localhost"  # etcd's certificate has it, and none of its addresses
HOSTS = [f"127.0.2.{number}" for number in (4, 5, 6, 7)]
PORT = 700
TABLES = {"t": new_rows(range(10))}


def lead_to(cluster: Cluster, role: str) -> None:
    rules = "".join(
        f"ip daddr {host} tcp dport {PORT} dnat to {cluster.processes()[name]['address']}\n"
        for host, name in zip(HOSTS[1:], cluster.names(role), strict=True)
    )
    table = f"table ip names {{\nchain out {{\ntype nat hook output priority 0\n{rules}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def set_list(key: str, files: list[Path], addresses: tuple[str, ...] = (f"{NAME}:{PORT}",)) -> None:
    for file in files:
        text, count = re.subn(rf"(?m)^{key} = \[[^]]*\]", f"{key} = {list(addresses)}", file.read_text())
        assert count == 1
        file.write_text(text)


def configs(cluster: Cluster, *roles: str) -> list[Path]:
    return [cluster.config(name) for name in cluster.names(*roles)]


def begin_anew(cluster: Cluster) -> None:
    """So that no leader knows a server, and calls it."""
    names = list(cluster.processes())
    cluster.kill(*names)
    for name in names:
        cluster.wipe(name)
    cluster.start(*names)


def controllers_find_etcd(cluster: Cluster) -> None:
    lead_to(cluster, "etcd")
    cluster.kill(*cluster.names("controller"))
    set_list("etcd", configs(cluster, "controller"))
    cluster.start(*cluster.names("controller"))
    cluster.assert_serves(cluster.publish(TABLES), TABLES)


def a_publisher_finds_the_leader(cluster: Cluster) -> None:
    lead_to(cluster, "controller")
    set_list("controllers", [cluster.path / "client.toml"])
    cluster.assert_serves(cluster.publish(TABLES), TABLES)


def new_servers_find_the_leader(cluster: Cluster) -> None:
    lead_to(cluster, "controller")
    set_list("controllers", configs(cluster, "shard", "router"))
    begin_anew(cluster)
    cluster.assert_serves(cluster.publish(TABLES), TABLES)
    assert eventually(lambda: len(cluster.status()["routers"]) == 3)


def readers_find_seeds(cluster: Cluster) -> None:
    version = cluster.publish(TABLES)
    lead_to(cluster, "shard")
    cluster.kill(*cluster.names("controller", "router"))
    set_list("seeds", [cluster.path / "client.toml"])
    assert eventually(lambda: cluster.lookup({"t": [7]}, "--direct").code == "ok")
    assert cluster.status()["version"] == version


def an_empty_node_finds_seeds(cluster: Cluster) -> None:
    cluster.publish(TABLES)
    lead_to(cluster, "shard")
    cluster.kill(*cluster.names("controller", "router"), "shard-0-0")
    cluster.wipe("shard-0-0")
    address = cluster.processes()["shard-0-0"]["address"]
    set_list("seeds", [cluster.config("shard-0-0")])
    # Its peers would bring it the catalog.
    config = cluster.config("shard-0-0")
    config.write_text(config.read_text().replace(f'listen = "{address}"', 'listen = "127.0.0.1:701"'))
    set_list("seeds", [cluster.path / "client.toml"], ("127.0.0.1:701",))
    with spawn("shard", "--config", config) as node:
        found = eventually(lambda: cluster.lookup({"t": [7]}, "--direct").code == "ok")
        node.kill()
    assert found


def readers_find_routers_that_no_view_lists(cluster: Cluster) -> None:
    lead_to(cluster, "router")
    set_list("controllers", configs(cluster, "router"), ())
    begin_anew(cluster)
    set_list("routers", [cluster.path / "client.toml"])
    cluster.assert_serves(cluster.publish(TABLES), TABLES)
    assert not cluster.status()["routers"]


@pytest.mark.parametrize(
    "scenario",
    [
        controllers_find_etcd,
        a_publisher_finds_the_leader,
        new_servers_find_the_leader,
        readers_find_seeds,
        an_empty_node_finds_seeds,
        readers_find_routers_that_no_view_lists,
    ],
)
def test_a_name_with_several_addresses_is_several_servers(
    tmp_path: Path, scenario: Callable[[Cluster], None]
) -> None:
    run_in_namespaces("tests.scenarios.test_shared_names", tmp_path, scenario.__name__)


def main(scratch: Path, scenario: Callable[[Cluster], None]) -> None:
    set_up_namespaces()
    (scratch / "hosts").write_text("".join(f"{host} {NAME}\n" for host in HOSTS))
    subprocess.run(["mount", "--bind", scratch / "hosts", "/etc/hosts"], check=True)
    assert [each[4][0] for each in socket.getaddrinfo(NAME, PORT, type=socket.SOCK_STREAM)] == HOSTS
    with socket.create_server((HOSTS[0], PORT), backlog=4096):
        cluster = Cluster(scratch)
        cluster.up("--shards", 1, "--routers", 3, "--router-threads", 1)
        scenario(cluster)
        cluster.remove()


if __name__ == "__main__":
    main(Path(sys.argv[1]), globals()[sys.argv[2]])
