"""A receipt shows what a caller's library has read, and not what it has handed to the program."""

import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import grpc
import numpy as np
import pytest

import sheaf
from tests.bugs.support import StillBrokenError, must_hold
from tests.interfaces.grpc_caller import address_of, load_messages
from tests.interfaces.support import PATIENCE_S, running_cluster


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="each call is handed over by itself")
def test_a_program_sees_no_older_version_after_a_newer_one(tmp_path: Path) -> None:
    messages = load_messages(tmp_path)
    is_parsing, may_go_on = threading.Event(), threading.Event()
    arrived: list[int] = []

    def parse_slowly(reply: bytes) -> Any:
        is_parsing.set()
        may_go_on.wait(PATIENCE_S)
        return messages.LookupResponse.FromString(reply)

    def read(parse: Any, floor: int) -> None:
        lookup = channel.unary_unary(
            "/sheaf.v1.Sheaf/Lookup", messages.LookupRequest.SerializeToString, parse
        )
        request = messages.LookupRequest(tables=[{"table": "t", "ids": [0]}], min_version=floor)
        arrived.append(lookup(request, timeout=PATIENCE_S, wait_for_ready=True).version)

    with (
        running_cluster(tmp_path / "cluster", "--shards", 1, "--routers", 1, "--insecure") as cluster,
        grpc.insecure_channel(address_of(cluster), [("grpc.enable_http_proxy", 0)]) as channel,
        ThreadPoolExecutor(1) as pool,
    ):
        older = pool.submit(read, parse_slowly, sheaf.publish(cluster, {"t": np.ones((1, 4), np.uint8)}))
        try:
            assert is_parsing.wait(PATIENCE_S)
            read(
                messages.LookupResponse.FromString, sheaf.publish(cluster, {"t": np.zeros((1, 4), np.uint8)})
            )
        finally:
            may_go_on.set()
        older.result()
    must_hold(arrived == sorted(arrived), "an older version after a newer one")
