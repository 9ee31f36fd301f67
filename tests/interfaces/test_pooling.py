"""Pooled lookups, from Python on every path and through gRPC, against NumPy and PyTorch."""

import asyncio
from pathlib import Path
from typing import Any

import ml_dtypes
import numpy as np
import pytest
import torch
from numpy.typing import NDArray

import sheaf
from sheaf.testing import InMemoryClient
from tests.interfaces.grpc_caller import Caller, load_messages
from tests.interfaces.support import DEADLINE_MS, Cluster

ROWS = 1000
RANDOM = np.random.default_rng(5)
TABLES = {
    f"pooled_{np.dtype(kind).name}": (RANDOM.standard_normal((ROWS, dim)) * 30 + 100 * (kind is np.uint8))
    .clip(*((0, 255) if kind is np.uint8 else (-128, 127)))
    .astype(kind)
    for kind, dim in [
        (np.float32, 19),
        (np.float16, 32),
        (ml_dtypes.bfloat16, 9),
        (np.int8, 3),
        (np.uint8, 16),
    ]
}
for rows in TABLES.values():
    rows[7] = 0  # looks like a missing ID's
# Empty bags first and last, and one that is longer than the rows that are pooled at once.
BAGS = [0, 1, 3, 0, 200, 2, 0]
LENGTHS = BAGS * len(TABLES)
PRESENT = RANDOM.integers(0, ROWS, sum(LENGTHS))
PRESENT[1 :: sum(BAGS)] = 7
SOME_MISSING = np.where(np.arange(len(PRESENT)) % 5 == 0, ROWS + 1, PRESENT)
WEIGHTS = RANDOM.standard_normal(len(PRESENT)).astype(np.float32)


def expected(feature: int, mode: str, weights: NDArray[np.float32] | None) -> tuple[bytes, list[int]]:
    """One feature's vectors and bag statuses for SOME_MISSING, one addition at a time."""
    rows = list(TABLES.values())[feature].astype(np.float32)
    vectors, statuses, at = np.zeros((len(BAGS), rows.shape[1]), np.float32), [], feature * sum(BAGS)
    for vector, length in zip(vectors, BAGS, strict=True):
        found = [i for i in range(at, at + length) if SOME_MISSING[i] < ROWS]
        for i in found:
            vector += rows[SOME_MISSING[i]] * (np.float32(1) if weights is None else weights[i])
        if mode == "mean" and found:
            vector /= np.float32(len(found))
        statuses.append(0 if found else 1)
        at += length
    return vectors.tobytes(), statuses


@pytest.fixture(scope="module", autouse=True)
def published(cluster: Cluster) -> None:
    sheaf.publish(cluster, {name: (np.arange(ROWS), rows) for name, rows in TABLES.items()})


@pytest.mark.parametrize("path", ["auto", "routers", "direct", "memory"])
def test_every_path_gives_the_same_bits(cluster: Cluster, path: Any) -> None:
    with InMemoryClient(TABLES) if path == "memory" else sheaf.Client(cluster, path=path) as client:
        for modes in (["sum", "mean", "sum", "mean", "sum"], ["mean", "sum", "mean", "sum", "mean"]):
            for weights in (None, WEIGHTS):
                mode: Any = modes
                request = sheaf.Pooled(list(TABLES), SOME_MISSING, LENGTHS, mode, weights)
                for result in (
                    client.lookup(request, deadline_ms=DEADLINE_MS),
                    asyncio.run(client.lookup_async(request, deadline_ms=DEADLINE_MS)),
                ):
                    for i, name in enumerate(TABLES):
                        got = result[name].tobytes(), result.bag_status(name).tolist()
                        assert got == expected(i, modes[i], weights)
                    found = np.concatenate([result.found(name) for name in TABLES])
                    assert (found == (SOME_MISSING < ROWS)).all()


@pytest.mark.parametrize("path", ["auto", "routers", "direct", "memory"])
def test_unpooled_features_keep_their_bytes_beside_pooled_ones(cluster: Cluster, path: Any) -> None:
    mixtures: list[Any] = [[None, "mean", None, "sum", None], ["sum", None, "mean", None, None], [None] * 5]
    with InMemoryClient(TABLES) if path == "memory" else sheaf.Client(cluster, path=path) as client:
        plain = client.lookup(sheaf.Jagged(list(TABLES), SOME_MISSING, LENGTHS), deadline_ms=DEADLINE_MS)
        for modes in mixtures:
            request = sheaf.Pooled(list(TABLES), SOME_MISSING, LENGTHS, modes, WEIGHTS)
            result = client.lookup(request, deadline_ms=DEADLINE_MS)
            for i, mode in enumerate(modes):
                rows = plain[i].tobytes(), plain.status(i).tolist()
                got = result[i].tobytes(), result.bag_status(i).tolist()
                assert got == (expected(i, mode, WEIGHTS) if mode else rows)
                assert result.dtype(i) == ("float32" if mode else plain.dtype(i))
                assert (result.status(i) == plain.status(i)).all()


@pytest.mark.parametrize(("mode", "weighted"), [("sum", False), ("mean", False), ("sum", True)])
def test_it_matches_embedding_bag(client: sheaf.Client, mode: Any, weighted: bool) -> None:
    ids, lengths = torch.from_numpy(PRESENT[: sum(BAGS)]), torch.tensor(BAGS)
    weights = torch.from_numpy(WEIGHTS[: len(ids)]).requires_grad_() if weighted else None
    bag = torch.nn.EmbeddingBag.from_pretrained(torch.from_numpy(TABLES["pooled_float32"]), mode=mode)
    local = bag(ids, lengths.cumsum(0) - lengths, weights).detach()
    result = client.lookup(
        sheaf.Pooled(["pooled_float32"], ids, lengths, mode, weights), deadline_ms=DEADLINE_MS
    )
    # PyTorch fuses each weight's multiplication with its addition.
    torch.testing.assert_close(result.tensor(0), local, rtol=0, atol=1e-3 if weighted else 0)


def test_every_float16_is_widened_exactly() -> None:
    halves = np.arange(2**16, dtype=np.uint16).view(np.float16)
    for rows in (halves.reshape(-1, 8), halves.reshape(-1, 1)):
        request = sheaf.Pooled(["t"], np.arange(len(rows)), np.ones(len(rows), int))
        np.testing.assert_array_equal(
            InMemoryClient({"t": rows}).lookup(request)["t"], rows.astype(np.float32)
        )


def test_bad_pooling_is_refused(client: sheaf.Client) -> None:
    bad: list[tuple[dict[str, Any], str]] = [
        ({"mode": "max"}, "a mode must be"),
        ({"mode": ["sum", "sum"]}, "2 modes for 1 tables"),
        ({"weights": [1.0]}, "1 weights for 2 values"),
        ({"weights": [[1.0, 2.0]]}, "must be a vector"),
        ({"weights": np.ma.masked_array([1.0, 100.0], [False, True])}, "weights: the array has masked"),
        ({"weights": [1.0, 1e300]}, "too large for float32"),
        ({"weights": [1.0, np.ma.masked]}, "weights: the array has masked"),
        ({"weights": [1.0, None]}, "weights: .*not object"),
        ({"weights": ["1", "2"]}, "weights: .*numbers"),
        ({"weights": [1j, 2j]}, "weights: .*not complex128"),
        ({"weights": [1.0, [2.0]]}, "weights: "),
    ]
    for fields, complaint in bad:
        with pytest.raises(sheaf.InvalidArgumentError, match=complaint):
            client.lookup(sheaf.Pooled(["pooled_int8"], [1, 2], [2], **fields))
    with pytest.raises(sheaf.InvalidArgumentError, match="takes none"):
        client.lookup(sheaf.Pooled(["pooled_int8"], [1], [1]), out=np.zeros((1, 3), np.float32))


def test_grpc_gives_the_same_bits(cluster: Cluster, tmp_path: Path) -> None:
    messages = load_messages(tmp_path)
    caller = Caller(cluster, messages, cluster.certificate("reader"))
    request = caller.request(*zip(TABLES, SOME_MISSING.reshape(len(TABLES), -1), strict=True), min_version=0)
    for i, table in enumerate(request.tables):
        table.pool = messages.POOL_MODE_MEAN if i % 2 else messages.POOL_MODE_SUM
        table.bag_lengths.extend(BAGS)
    request.tables[2].weights.extend(WEIGHTS.reshape(len(TABLES), -1)[2])
    with caller.channel:
        for i, table in enumerate(caller.send(request).tables):
            assert table.element_type == messages.ELEMENT_TYPE_FLOAT32
            got = table.rows, list(table.bag_statuses)
            assert got == expected(i, "mean" if i % 2 else "sum", WEIGHTS if i == 2 else None)
        request.tables[0].bag_lengths[0] = 2**32 - 1
        with pytest.raises(Exception, match="the bags of feature 0 hold"):
            caller.send(request)
        request.tables[0].pool = messages.POOL_MODE_UNSPECIFIED
        with pytest.raises(Exception, match="every table needs pool"):
            caller.send(request)


def test_each_feature_may_have_its_own_batch_size() -> None:
    rows = np.arange(5, dtype=np.float32).reshape(5, 1)
    client = InMemoryClient({"user": rows, "ad": rows + 100})
    fields = ["user", "ad"], [1, 2, 3, 4], [1, 1, 1, 1]
    for kind in (sheaf.Jagged, sheaf.Pooled):
        result = client.lookup(kind(*fields, batch_sizes=[1, 3]))
        assert (result["user"].tolist(), result["ad"].tolist()) == ([[1]], [[102], [103], [104]])
        for sizes in ([4], [1, 2], [2, 3], [5, -1], [1, 3, 0]):
            with pytest.raises(sheaf.InvalidArgumentError, match="batch_sizes"):
                client.lookup(kind(*fields, batch_sizes=sizes))
