"""A ranker that PyTorch traces either looks its rows up each time it runs, or is refused."""

import asyncio
import io
import sys
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import pytest
import torch
from torch.fx.experimental.proxy_tensor import make_fx

import sheaf
from sheaf.testing import InMemoryClient
from tests.interfaces.support import DEADLINE_MS, PATIENCE_S, Cluster, run

pytestmark = pytest.mark.filterwarnings("ignore")  # PyTorch has many about tracing.

ROWS = np.arange(8, dtype=np.float32).reshape(4, 2)
FIRST, LATER = torch.tensor([0, 1]), torch.tensor([2, 3])
CAUSE = "tracing cannot record a Sheaf lookup"
Fetch = Callable[[sheaf.Reader, Any], torch.Tensor]


def look_up(reader: sheaf.Reader, ids: Any) -> sheaf.LookupResult:
    return reader.lookup({"ad": ids}, deadline_ms=DEADLINE_MS)


def pooled(reader: sheaf.Reader, ids: Any) -> torch.Tensor:
    return torch.from_numpy(reader.lookup(sheaf.Pooled(["ad"], ids, [1, 1]), deadline_ms=DEADLINE_MS)["ad"])


def into_out(reader: sheaf.Reader, ids: Any) -> torch.Tensor:
    out = torch.empty(2, 2)
    reader.lookup({"ad": ids}, deadline_ms=DEADLINE_MS, out={"ad": out})
    return out


def awaited(reader: sheaf.Reader, ids: Any) -> torch.Tensor:
    out = torch.empty(2, 2)
    asyncio.run(reader.lookup_async({"ad": ids}, deadline_ms=DEADLINE_MS, out=out))
    return out


FETCHES: dict[str, Fetch] = {
    "tensor": lambda reader, ids: look_up(reader, ids).tensor("ad"),
    "numpy": lambda reader, ids: torch.from_numpy(look_up(reader, ids.numpy())["ad"]),
    "tolist": lambda reader, ids: torch.from_numpy(look_up(reader, ids.tolist())["ad"]),
    "pooled": pooled,
    "out": into_out,
    "asyncio": awaited,
}
TRACERS: dict[str, Callable[[torch.nn.Module], Any]] = {
    "jit": lambda ranker: torch.jit.trace(ranker, FIRST),
    "onnx": lambda ranker: torch.onnx.export(ranker, (FIRST,), io.BytesIO(), dynamo=False),
    "fx": torch.fx.symbolic_trace,
    "make_fx": lambda ranker: make_fx(ranker)(FIRST),
    "make_fx before dispatch": lambda ranker: make_fx(ranker, pre_dispatch=True)(FIRST),
    "export": lambda ranker: torch.export.export(ranker, (FIRST,)),
    "strict export": lambda ranker: torch.export.export(ranker, (FIRST,), strict=True),
    "one compiled graph": lambda ranker: torch.compile(ranker, fullgraph=True, backend="eager")(FIRST),
}


class Ranker(torch.nn.Module):  # type: ignore[misc]
    def __init__(self, reader: sheaf.Reader, fetch: Fetch) -> None:
        super().__init__()
        self.rows_of: Callable[[Any], torch.Tensor] = lambda ids: fetch(reader, ids)

    def forward(self, ids: torch.Tensor) -> Any:
        return self.rows_of(ids).sum(1)


@pytest.fixture(scope="module")
def version(cluster: Cluster) -> int:
    return sheaf.publish(cluster, {"ad": ROWS})


@pytest.fixture
def fake() -> sheaf.Reader:
    torch.compiler.reset()
    return InMemoryClient({"ad": ROWS})


@pytest.mark.parametrize("fetch", FETCHES)
@pytest.mark.parametrize("tracer", TRACERS)
def test_tracing_is_refused_for_its_cause(fake: sheaf.Reader, tracer: str, fetch: str) -> None:
    ranker = Ranker(fake, FETCHES[fetch])
    # PyTorch stops this one before it gets to the lookup.
    cause = "numpy.. is not supported" if (tracer, fetch) == ("export", "numpy") else CAUSE
    with pytest.raises(Exception, match=cause):
        TRACERS[tracer](ranker)
    assert ranker(LATER).tolist() == [9, 13]


@pytest.mark.parametrize("tracer", TRACERS)
def test_a_clusters_client_and_snapshot_refuse_too(version: int, client: sheaf.Client, tracer: str) -> None:
    for reader in client, client.snapshot(version):
        torch.compiler.reset()
        with pytest.raises(Exception, match=CAUSE):
            TRACERS[tracer](Ranker(reader, into_out))


@pytest.mark.parametrize("fetch", FETCHES)
def test_a_compiled_ranker_follows_its_ids_and_new_versions(fake: InMemoryClient, fetch: str) -> None:
    ranker = torch.compile(Ranker(fake, FETCHES[fetch]), backend="aot_eager")
    assert ranker(FIRST).tolist() == [1, 5]
    assert ranker(LATER).tolist() == [9, 13]
    fake.publish({"ad": ROWS + 1})
    assert ranker(LATER).tolist() == [11, 15]


@pytest.mark.parametrize("tracer", ["jit", "make_fx"])
@pytest.mark.parametrize(
    "take",
    [
        lambda result: result.tensor("ad"),
        lambda result: result.tensors()[0],
        lambda result: result["ad"],
        lambda result: result[0],
        lambda result: next(iter(result.values())),
        lambda result: dict(result.items())["ad"],
        lambda result: result.found("ad")[:, None],
    ],
    ids=["tensor", "tensors", "name", "position", "values", "items", "found"],
)
def test_rows_that_another_thread_fetched_are_refused_too(
    fake: sheaf.Reader, tracer: str, take: Callable[[sheaf.LookupResult], Any]
) -> None:
    with ThreadPoolExecutor(1) as pool:
        ranker = Ranker(
            fake, lambda reader, ids: torch.as_tensor(take(pool.submit(look_up, reader, ids).result()))
        )
        with pytest.raises(sheaf.InvalidArgumentError, match=CAUSE):
            TRACERS[tracer](ranker)
        assert len(ranker(LATER)) == 2


@pytest.mark.parametrize("tracer", ["jit", "fx", "make_fx", "export"])
def test_a_thread_serves_while_another_traces_a_dense_model(fake: sheaf.Reader, tracer: str) -> None:
    tracing, served = threading.Event(), threading.Event()

    def wait(_: sheaf.Reader, ids: Any) -> Any:
        tracing.set()
        assert served.wait(PATIENCE_S)
        return ids[:, None]

    with ThreadPoolExecutor(1) as pool:
        traced = pool.submit(TRACERS[tracer], Ranker(fake, wait))
        try:
            assert tracing.wait(PATIENCE_S)
            assert look_up(fake, [3]).tensor("ad").tolist() == [[6, 7]]
        finally:
            served.set()
        traced.result()


@pytest.mark.parametrize("tracer", ["jit", "fx"])
def test_an_older_pytorch_is_refused_too(
    fake: sheaf.Reader, tracer: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delattr(torch.compiler, "is_dynamo_compiling")
    with pytest.raises(sheaf.InvalidArgumentError, match=CAUSE):
        TRACERS[tracer](Ranker(fake, FETCHES["tensor"]))


def test_a_lookup_does_not_import_pytorch() -> None:
    program = """
import sys, numpy, sheaf.testing
sheaf.testing.InMemoryClient({"ad": numpy.ones((1, 1), "float32")}).lookup({"ad": [0]})
assert "torch" not in sys.modules
"""
    run(sys.executable, "-c", program)


def test_fx_is_noticed_without_the_flag_that_later_pytorches_lack(monkeypatch: pytest.MonkeyPatch) -> None:
    client = InMemoryClient({"t": torch.eye(2)})

    def rank(scale: torch.Tensor) -> torch.Tensor:
        with monkeypatch.context() as patch:
            patch.delattr("torch.fx._symbolic_trace._is_fx_tracing_flag", raising=False)
            return scale * client.lookup({"t": [0]}).tensor("t")

    with pytest.raises(sheaf.InvalidArgumentError, match=CAUSE):
        torch.fx.symbolic_trace(rank)
