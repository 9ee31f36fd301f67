"""The ports of a local cluster."""

import re
import sys
from pathlib import Path

from tests.scenarios.namespaces import run_in_namespaces, set_up_namespaces
from tests.scenarios.support import Cluster

OUTGOING = range(14_000, 61_000)


def start_beside_a_wide_outgoing_range(scratch: Path) -> None:
    set_up_namespaces()
    Path("/proc/sys/net/ipv4/ip_local_port_range").write_text(f"{OUTGOING[0]} {OUTGOING[-1]}")
    cluster = Cluster(scratch)
    cluster.up("--shards", 8, "--routers", 1, "--insecure")
    configs = [cluster.config(name).read_text() for name in cluster.names("shard")]
    cluster.remove()
    ports = {int(port) for config in configs for port in re.findall(r"127\.0\.0\.1:(\d+)", config)}
    assert len(ports) >= len(configs) > 0
    assert not any(port in OUTGOING for port in ports)


def test_a_cluster_avoids_the_ports_of_outgoing_connections(tmp_path: Path) -> None:
    run_in_namespaces("tests.scenarios.test_ports", tmp_path)


if __name__ == "__main__":
    start_beside_a_wide_outgoing_range(Path(sys.argv[1]))
