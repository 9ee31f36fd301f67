import asyncio
from pathlib import Path
from typing import Any

import grpc
import numpy as np
import pytest

import sheaf
from tests.bugs.support import StillBrokenError, must_hold
from tests.interfaces.grpc_caller import address_of, load_messages
from tests.interfaces.support import Cluster, running_cluster

CUT_OVERS = 40


async def versions_in_order_of_arrival(cluster: Cluster, messages: Any) -> list[int]:
    arrived = [0]

    def publish_deltas() -> None:
        for value in range(CUT_OVERS):
            sheaf.publish(cluster, {"t": ([7], np.full((1, 256), value, np.uint8))}, delta=True)

    async def read(lookup: Any, ids: int) -> None:
        request = messages.LookupRequest(tables=[{"table": "t", "ids": range(ids)}])
        while not publishing.done():
            request.min_version = arrived[-1]
            try:
                arrived.append((await lookup(request, timeout=60)).version)
            except grpc.aio.AioRpcError as error:
                if error.code() != grpc.StatusCode.RESOURCE_EXHAUSTED:  # as on a busy machine
                    raise

    async with grpc.aio.insecure_channel(address_of(cluster), [("grpc.enable_http_proxy", 0)]) as channel:
        lookup = channel.unary_unary(
            "/sheaf.v1.Sheaf/Lookup",
            messages.LookupRequest.SerializeToString,
            messages.LookupResponse.FromString,
        )
        publishing = asyncio.ensure_future(asyncio.to_thread(publish_deltas))
        await asyncio.gather(publishing, *(read(lookup, ids) for ids in [4000, 10] * 4))
    return arrived


# Not strict: it is a race within the caller's library, which can take a hundred cut-overs to show.
@pytest.mark.xfail(
    strict=False, raises=StillBrokenError, reason="grpcio hands finished calls over in its own order"
)
def test_a_program_sees_no_older_version_after_a_newer_one(tmp_path: Path) -> None:
    with running_cluster(tmp_path / "cluster", "--shards", 1, "--routers", 1, "--insecure") as cluster:
        sheaf.publish(cluster, {"t": np.ones((4000, 256), np.uint8)})
        arrived = asyncio.run(versions_in_order_of_arrival(cluster, load_messages(tmp_path)))
    must_hold(arrived == sorted(arrived), "an older version after a newer one")
