"""What clients read once a publish has returned, while others keep the servers busy."""

import threading
from contextlib import ExitStack
from typing import get_args

import sheaf
from sheaf.client import LookupPath
from tests.scenarios.support import Cluster, new_rows

IDS = {"t": [7]}
DEADLINE_MS = 20_000


def test_an_idle_client_reads_the_version_that_a_command_has_returned(cluster: Cluster) -> None:
    cluster.publish({"t": new_rows(range(100))})
    stop = threading.Event()

    def keep_busy(client: sheaf.Client) -> None:
        while not stop.wait(0.005):
            client.lookup({"t": list(range(100))}, deadline_ms=DEADLINE_MS)

    with ExitStack() as stack:

        def connect() -> list[sheaf.Client]:
            return [
                stack.enter_context(sheaf.Client(cluster.path, path=path)) for path in get_args(LookupPath)
            ]

        idle = connect()
        for client in connect() + connect():
            thread = threading.Thread(target=keep_busy, args=(client,))
            thread.start()
            stack.callback(thread.join)
        stack.callback(stop.set)

        for command in (
            ("publish", cluster.folder({"t": new_rows(range(100))})),
            ("publish", "--delta", cluster.folder({"t": new_rows(range(10))})),
            ("rollback", "--to", 2),
            ("rebalance",),
        ):
            for client in idle:
                client.lookup(IDS, deadline_ms=DEADLINE_MS)
            version = cluster.ask(*command).json()["version"]
            assert [client.lookup(IDS, deadline_ms=DEADLINE_MS).version for client in idle] == [version] * 3
