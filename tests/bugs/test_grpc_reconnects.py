"""A router has its callers hold their calls back before it asks them to reconnect."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
import pytest

from tests.bugs.support import StillBrokenError, must_hold
from tests.checker.service import eventually
from tests.interfaces.grpc_caller import load_messages
from tests.scenarios.support import Cluster, new_rows

SETTLING_S = 10  # after which a router's callers may leave it


# Not strict: a call must begin within the pause.
@pytest.mark.xfail(strict=False, raises=StillBrokenError, reason="its library fails the calls that it queued")
def test_a_caller_without_retries_loses_no_call_when_a_router_starts(
    unstarted: Cluster, tmp_path: Path
) -> None:
    cluster = unstarted
    cluster.up("--shards", 1, "--routers", 2, "--router-threads", 1, "--insecure")
    cluster.configure({"router": "grpc_redial_within_s = 2"})
    cluster.publish({"t": new_rows([1])})
    called, started = cluster.names("router")
    request = load_messages(tmp_path).LookupRequest(
        min_version=0, tables=[{"table": "t", "ids": range(20_000)}]
    )
    options = [("grpc.enable_http_proxy", 0), ("grpc.enable_retries", 0)]
    failures: list[str] = []
    done = threading.Event()

    def read(channel: grpc.Channel) -> None:
        lookup = channel.unary_unary("/sheaf.v1.Sheaf/Lookup")
        while not done.is_set():
            try:
                lookup(request.SerializeToString(), timeout=60, wait_for_ready=True)
            except grpc.RpcError as error:
                failures.append(str(error.details()))

    address = cluster.processes()[called]["grpc_address"]
    with grpc.insecure_channel(address, options) as channel, ThreadPoolExecutor(4) as pool:
        readers = pool.map(read, [channel] * 4)
        try:
            cluster.kill(started)
            time.sleep(SETTLING_S)
            failures.clear()
            cluster.start(started)
            eventually(lambda: failures, 30)
        finally:
            done.set()
        list(readers)
    must_hold(not failures, failures)
