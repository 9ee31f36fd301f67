"""Finding hosts by name."""

import re
import socket
import subprocess
import sys
import threading
from pathlib import Path

from tests.scenarios.namespaces import run_in_namespaces, set_up_namespaces
from tests.scenarios.support import Cluster, new_rows

NAME = "etcd.sheaf.test"


def answer_every_name(link: socket.socket) -> None:
    """With 127.0.0.1."""
    while True:
        query, asker = link.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        answer = b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4\x7f\0\0\1" if question[-4:-2] == b"\0\1" else b""
        header = query[:2] + b"\x85\x80\0\1\0" + bytes([bool(answer)]) + bytes(4)
        link.sendto(header + question + answer, asker)


def publish_with_silent_dns(scratch: Path, source: str) -> None:
    """Replaces the resolver's files, so it runs only in namespaces of its own."""
    set_up_namespaces()
    in_hosts = source == "hosts"
    hosts = f"127.0.0.1 localhost {NAME if in_hosts else ''}\n"
    servers = "nameserver 127.0.0.1\n" + ("" if in_hosts else "nameserver 127.0.0.2\n")
    for name, text in ("hosts", hosts), ("resolv.conf", servers):
        (scratch / name).write_text(text)
        subprocess.run(["mount", "--bind", scratch / name, f"/etc/{name}"], check=True)
    second_dns = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    second_dns.bind(("127.0.0.2", 53))
    threading.Thread(target=answer_every_name, args=[second_dns], daemon=True).start()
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
    run_in_namespaces("tests.scenarios.test_names", tmp_path, "hosts")


def test_controllers_reach_an_etcd_that_only_the_second_name_server_names(tmp_path: Path) -> None:
    run_in_namespaces("tests.scenarios.test_names", tmp_path, "dns")


if __name__ == "__main__":
    publish_with_silent_dns(Path(sys.argv[1]), sys.argv[2])
