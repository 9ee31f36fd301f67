"""Lookups into the caller's arrays, from a cluster and from the client that stands in for one."""

import asyncio
from collections.abc import Callable, Iterator
from typing import Any, TypeAlias

import numpy as np
import pytest
import torch

import sheaf
from sheaf.testing import InMemoryClient
from tests.interfaces.support import DEADLINE_MS, Cluster

ROWS = np.arange(40_000 * 4, dtype=np.float32).reshape(-1, 4) + 1
Serve: TypeAlias = Callable[[dict[str, Any]], sheaf.Client]


@pytest.fixture(params=["routers", "direct", "memory"])
def serve(request: pytest.FixtureRequest, cluster: Cluster) -> Iterator[Serve]:
    client = InMemoryClient() if request.param == "memory" else sheaf.Client(cluster, path=request.param)

    def publish(tables: dict[str, Any]) -> sheaf.Client:
        client.publish(tables) if isinstance(client, InMemoryClient) else sheaf.publish(cluster, tables)
        return client

    with client:
        yield publish


def test_features_land_in_the_columns_of_one_matrix(serve: Serve, table: str) -> None:
    ids = np.random.default_rng(1).integers(len(ROWS), size=(2, 20_000))  # more than one call's worth
    ids[1, 5] = -1
    matrix = np.full((20_000, 9), -1, np.float32)
    request = sheaf.Jagged([table] * 3, ids.ravel(), [20_000, 0, 20_000])
    out = [matrix[:, :4], matrix[:0, :4], matrix[:, 5:]]
    result = serve({table: ROWS}).lookup(request, deadline_ms=DEADLINE_MS, out=out)
    expected = np.hstack([ROWS[ids[0]], np.full((20_000, 1), -1), ROWS[ids[1]]])
    expected[5, 5:] = 0
    assert np.array_equal(matrix, expected)
    assert np.flatnonzero(~result.found(2)).tolist() == [5]
    assert np.shares_memory(result[2], matrix)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_one_tensor_takes_all_ids_and_keeps_its_spare_rows(
    serve: Serve, table: str, dtype: torch.dtype
) -> None:
    rows = torch.from_numpy(ROWS[:10]).to(dtype)
    out = torch.full((4, 4), -1, dtype=dtype)
    lookup = serve({table: rows}).lookup_async(
        sheaf.Jagged([table] * 2, [3, 1, 2], [1, 2]), deadline_ms=DEADLINE_MS, out=out
    )
    assert torch.equal(asyncio.run(lookup).tensor(1), rows[[1, 2]])
    assert torch.equal(out[:3], rows[[3, 1, 2]])
    assert (out[3] == -1).all()


def test_a_wrong_out_is_refused_and_nothing_is_written(serve: Serve, table: str) -> None:
    other = f"{table}_2"
    client = serve({table: ROWS[:10], other: ROWS[:10]})
    good = np.zeros((2, 4), np.float32)
    wrong = [
        np.zeros((1, 4), np.float32),
        np.zeros((2, 5), np.float32),
        np.zeros((2, 8), np.float16),
        np.zeros((2, 4)),
        np.zeros(8, np.float32),
        np.zeros((2, 4), ">f4"),
        np.zeros((2, 4), np.float32, order="F"),
        np.zeros((2, 4), np.float32)[::-1],
        np.broadcast_to(good, (2, 4)),
        torch.zeros(1, 4).expand(2, 4),
        torch.zeros(2, 4, requires_grad=True),
        [[0] * 4] * 2,
    ]
    for out in [{table: good}, [good], *({table: good, other: array} for array in wrong)]:
        with pytest.raises(sheaf.InvalidArgumentError):
            client.lookup({table: [1, 2], other: [1, 2]}, deadline_ms=DEADLINE_MS, out=out)
    assert not good.any()


def test_the_in_memory_client_has_versions_and_outages() -> None:
    client = InMemoryClient({"a": ([7], ROWS[:1]), "b": ROWS[:2]})
    assert client.publish({"a": ([7], ROWS[1:2])}) == 2
    result = client.lookup({"a": [7, 8], "b": [1]})
    assert (result.version, client.floor, result.found("a").tolist()) == (2, 2, [True, False])
    assert np.array_equal(result["a"][0], ROWS[1])
    assert np.array_equal(client.snapshot(1).lookup({"a": [7]})["a"], ROWS[:1])
    assert client.describe().tables["b"] == sheaf.TableInfo(4, "float32", 2)
    with pytest.raises(sheaf.UnknownTableError):
        client.lookup({"c": [1]})
    with pytest.raises(sheaf.VersionUnavailableError):
        client.lookup({"a": [1]}, min_version=3)
    with pytest.raises(sheaf.InvalidArgumentError, match="two different rows"):
        client.publish({"a": ([7, 7], ROWS[:2])})

    client.set_unavailable("a")
    with pytest.raises(sheaf.UnavailableError):
        client.lookup({"a": [7]})
    partial = client.lookup({"a": [7], "b": [1]}, allow_partial=True)
    assert not partial.complete
    assert (partial.status("a")[0], partial.status("b")[0]) == (
        sheaf.RowStatus.UNAVAILABLE,
        sheaf.RowStatus.FOUND,
    )
