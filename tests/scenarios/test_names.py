"""Finding hosts by name."""

import os
import re
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from tests.scenarios.support import Cluster, new_rows

NAME = "etcd.sheaf.test"
PRIVATELY = (
    "unshare",
    "--map-root-user",
    "--net",
    "--mount",
    "--pid",
    "--fork",
    "--kill-child",
    "--mount-proc",
)


def publish_with_silent_dns(scratch: Path) -> None:
    """Replaces the resolver's files, so it runs only in namespaces of its own."""
    assert os.getpid() == 1
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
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
    if subprocess.run([*PRIVATELY, "true"], check=False).returncode != 0:
        pytest.skip("this machine does not allow namespaces")
    subprocess.run([*PRIVATELY, sys.executable, "-m", "tests.scenarios.test_names", tmp_path], check=True)


if __name__ == "__main__":
    publish_with_silent_dns(Path(sys.argv[1]))
