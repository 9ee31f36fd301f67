"""Calls to etcd that take more than half of their time."""

import re
import select
import socket
import socketserver
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress

import pytest

from tests.checker.service import eventually
from tests.scenarios.support import Cluster, new_rows


@contextmanager
def slow_way_to(address: str) -> Iterator[str]:
    """An address that passes each connection on after 1.6 s."""
    host, port = address.split(":")

    class Relay(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            time.sleep(1.6)
            with suppress(OSError), socket.create_connection((host, int(port))) as member:
                other = {self.request: member, member: self.request}
                while True:
                    for end in select.select(list(other), [], [])[0]:
                        if not (data := end.recv(1 << 16)):
                            return
                        other[end].sendall(data)

    with socketserver.ThreadingTCPServer((host, 0), Relay) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"{host}:{server.server_address[1]}"
        finally:
            server.shutdown()


@pytest.mark.parametrize("one_is_down", [False, True])
def test_a_leader_is_elected_though_no_member_answers_a_brief_try(
    cluster: Cluster, one_is_down: bool
) -> None:
    controllers = cluster.names("controller")
    members = [cluster.processes()[name]["address"] for name in cluster.names("etcd")]
    cluster.kill(*controllers)
    with ExitStack() as relays:
        slow = [relays.enter_context(slow_way_to(member)) for member in members]
        if one_is_down:
            cluster.kill(cluster.names("etcd")[2])
            slow[2] = members[2]
        for config in map(cluster.config, controllers):
            text, count = re.subn(r"(?m)^etcd = \[[^]]*\]", f"etcd = {slow}", config.read_text())
            assert count == 1
            config.write_text(text)
        cluster.start(*controllers)
        folder = cluster.folder({"t": new_rows(range(10))})
        assert eventually(lambda: cluster.ask("publish", folder).code == "ok")
