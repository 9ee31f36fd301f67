"""A result says where its lookup's time went."""

import asyncio
from pathlib import Path

import numpy as np

import sheaf
from tests.interfaces.support import DEADLINE_MS, Cluster, paused, running_cluster, wait_until


def test_it_names_a_paused_router_and_counts_cached_ids(cluster: Cluster, table: str) -> None:
    sheaf.publish(cluster, {table: np.ones((3000, 64), np.float32)})
    request = {table: [0, 1, 2]}
    with sheaf.Client(cluster, path="routers") as client:
        assert client.lookup(request, deadline_ms=DEADLINE_MS).timing is None
        assert asyncio.run(client.lookup_async(request, deadline_ms=DEADLINE_MS, timing=True)).timing

        def timed() -> sheaf.Timing:
            timing = client.lookup(request, deadline_ms=DEADLINE_MS, timing=True).timing
            assert timing is not None
            assert timing.total_ms >= timing.queued_ms + timing.server_queued_ms
            return timing

        wait_until(lambda: any(timed().cached_ids == 3 for _ in range(1000)))

    # A new client trusts both routers, so it calls at least one of them while that is paused.
    blamed = []
    for router in cluster.processes("router"):
        with sheaf.Client(cluster, path="routers") as client:
            wait_until(lambda: all(peer.state == "serving" for peer in client.metrics().peers))
            with paused([router["pid"]]):
                timings = [timed() for _ in range(20)]
        blamed += [timing for timing in timings if router["address"] in timing.slowest_peer]
    assert blamed
    assert all(timing.hedges == 1 for timing in blamed)


def test_an_idle_clients_metrics_learn_that_a_node_has_mended(tmp_path: Path) -> None:
    with running_cluster(tmp_path / "cluster", "--shards", 1, "--routers", 0) as cluster:
        sheaf.publish(cluster, {"t": np.ones((2, 4), np.uint8)})
        others = [*cluster.processes("controller"), *cluster.processes("shard")[1:]]
        with sheaf.Client(cluster, cache_bytes=0) as client:

            def is_any_unhealthy() -> bool:
                return any(peer.state == "unhealthy" for peer in client.metrics().peers)

            with paused([process["pid"] for process in others]):
                wait_until(
                    lambda: client.lookup({"t": [1]}, deadline_ms=DEADLINE_MS).in_doubt and is_any_unhealthy()
                )
            wait_until(lambda: not is_any_unhealthy())
