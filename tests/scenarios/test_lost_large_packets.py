"""A wrong MTU on an overlay network: heartbeats and handshakes pass, and every full-sized packet is lost."""

import subprocess
import sys
from http.client import HTTPConnection
from pathlib import Path

import pytest

from tests.checker.service import PATIENCE_S, eventually
from tests.scenarios.namespaces import run_in_namespaces, set_up_namespaces
from tests.scenarios.support import Cluster, new_rows

VICTIMS = "shard-0-0", "router-0"


def readiness(cluster: Cluster, name: str) -> tuple[int, str]:
    connection = HTTPConnection(cluster.processes()[name]["http_address"], timeout=PATIENCE_S)
    connection.request("GET", "/ready")
    with connection.getresponse() as page:
        return page.status, page.read().decode()


def main(scratch: Path, side: str) -> None:
    set_up_namespaces()
    subprocess.run(["ip", "link", "set", "lo", "mtu", "9000"], check=True)
    cluster = Cluster(scratch)
    cluster.up("--shards", 1, "--routers", 2, "--router-threads", 1)
    cluster.publish({"t": new_rows(range(10))})

    def named() -> list[str]:
        warnings = "".join(each for each in cluster.status()["warnings"] if "do not answer" in each)
        return [name for name in cluster.names("shard", "router") if name in warnings]

    def may_stop_another() -> bool:
        return cluster.ask("safe-to-stop", "shard-0-1").exit_code == 0

    assert eventually(may_stop_another)
    ports = ", ".join(cluster.processes()[name]["address"].split(":")[1] for name in VICTIMS)
    rule = f"tcp {side} {{ {ports} }} meta length > 8950 drop"
    table = f"table ip hole {{\nchain in {{\ntype filter hook input priority 0\n{rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    assert eventually(lambda: set(named()) == set(VICTIMS)), cluster.status()
    assert not may_stop_another()

    cluster.kill(*VICTIMS)
    cluster.start(*VICTIMS)
    assert eventually(
        lambda: all("did not answer in time" in readiness(cluster, name)[1] for name in VICTIMS)
    )

    subprocess.run(["nft", "delete", "table", "ip", "hole"], check=True)
    assert eventually(lambda: all(readiness(cluster, name)[0] == 200 for name in VICTIMS))
    assert eventually(lambda: may_stop_another() and not named())
    cluster.remove()


@pytest.mark.parametrize("side", ["sport", "dport"], ids=["sent", "received"])
def test_a_server_that_loses_full_sized_packets_is_not_healthy(tmp_path: Path, side: str) -> None:
    run_in_namespaces("tests.scenarios.test_lost_large_packets", tmp_path, side)


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2])
