"""Finding hosts by name."""

import re
import socket
import subprocess
import sys
from pathlib import Path

from tests.scenarios.namespaces import run_in_namespaces, set_up_namespaces
from tests.scenarios.support import Cluster, new_rows

NAME = "etcd.sheaf.test"


def publish_with_silent_dns(scratch: Path) -> None:
    """Replaces the resolver's files, so it runs only in namespaces of its own."""
    set_up_namespaces()
    for name, text in ("hosts", f"127.0.0.1 localhost {NAME}\n"), ("resolv.conf", "nameserver 127.0.0.1\n"):
        (scratch / name).write_text(text)
        subprocess.run(["mount", "--bind", scratch / name, f"/etc/{name}"], check=True)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as silent_dns:
        silent_dns.bind(("127.0.0.1", 53))
        cluster = Cluster(scratch)
        cluster.up("--shards", 1, "--routers", 1, "--insecure")
        controllers = cluster.names("controller")
        cluster.kill(*controllers)
        for config in map(cluster.config, controllers):
            [line] = re.findall(r"^etcd = .*$", config.read_text(), re.MULTILINE)
            assert "127.0.0.1" in line
            config.write_text(config.read_text().replace(line, line.replace("127.0.0.1", NAME)))
        cluster.start(*controllers)
        assert cluster.publish({"t": new_rows(range(10))}) == 1
        cluster.remove()


def test_controllers_reach_an_etcd_that_only_the_hosts_file_names(tmp_path: Path) -> None:
    run_in_namespaces("tests.scenarios.test_names", tmp_path)


if __name__ == "__main__":
    publish_with_silent_dns(Path(sys.argv[1]))
