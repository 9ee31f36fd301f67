"""A backward pass has the rows of its forward pass, whatever PyTorch recomputes and whatever is published."""

import contextlib
import inspect
import queue
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.pool import ThreadPool
from typing import Any

import pytest
import torch
from torch import Tensor
from torch.distributed._composable import checkpoint as checkpoint_module
from torch.utils.checkpoint import (
    CheckpointPolicy,
    checkpoint,
    create_selective_checkpoint_contexts,
    set_checkpoint_early_stop,
)

import sheaf.torch
from sheaf.torch import Embeddings
from tests.interfaces.support import DEADLINE_MS, PATIENCE_S, Cluster
from tests.interfaces.test_torch import BATCH, DIM, OTHER_BATCH, exported, features, local, publish, sparse

__all__ = ["sparse"]

Loss = Callable[[Tensor], Tensor]


def score(rows: dict[str, Tensor], weight: Tensor) -> Tensor:
    return (rows["clicked"] * weight).sin().sum() + (rows["history"] * weight).cos().sum()


def gradient_with(rows: Tensor, batch: tuple[Tensor, Tensor] = BATCH) -> Tensor:
    weight = new_weight()
    return torch.autograd.grad(score(local(rows, *batch), weight), weight)[0]


def new_weight() -> Tensor:
    return torch.ones(DIM, requires_grad=True)


def loss_of(model: Any) -> Loss:
    return lambda weight: score(model(*BATCH)[0], weight)


def checkpointed(loss: Loss, reentrant: bool = False, **named: Any) -> Loss:
    return lambda weight: checkpoint(loss, weight, use_reentrant=reentrant, **named)


def compiled(loss: Loss, budget: float = 1, backend: str = "aot_eager_decomp_partition") -> Any:
    graph = torch.compile(loss, fullgraph=True, backend=backend)
    return torch._functorch.config.patch(activation_memory_budget=float(budget))(lambda weight: graph(weight))


def composable(loss: Loss) -> Any:
    class Region(torch.nn.Module):  # type: ignore[misc]
        def forward(self, weight: Tensor) -> Tensor:
            return loss(weight)

    return checkpoint_module(Region())


def in_a_pool(model: Any) -> Any:
    def hand_over(*batch: Tensor) -> Any:
        with ThreadPoolExecutor(1) as pool:
            return pool.submit(model, *batch).result()

    return hand_over


def recomputing_everything() -> Any:
    return create_selective_checkpoint_contexts(lambda *_, **__: CheckpointPolicy.MUST_RECOMPUTE)


WAYS: dict[str, Callable[[Any], Loss]] = {
    "checkpoint": lambda sparse: checkpointed(loss_of(sparse)),
    "reentrant": lambda sparse: checkpointed(loss_of(sparse), reentrant=True),
    "to_the_end": lambda sparse: checkpointed(loss_of(sparse), early_stop=False),
    "selective": lambda sparse: checkpointed(loss_of(sparse), context_fn=recomputing_everything),
    "composable": lambda sparse: composable(loss_of(sparse)),
    "nested": lambda sparse: checkpointed(checkpointed(loss_of(sparse))),
    "nested_reentrant": lambda sparse: checkpointed(checkpointed(loss_of(sparse), True), True),
    "pool": lambda sparse: checkpointed(loss_of(in_a_pool(sparse))),
    "pool_reentrant": lambda sparse: checkpointed(loss_of(in_a_pool(sparse)), reentrant=True),
    "pool_in_nested": lambda sparse: checkpointed(checkpointed(loss_of(in_a_pool(sparse))), True),
    "pool_in_pool": lambda sparse: checkpointed(loss_of(in_a_pool(in_a_pool(sparse)))),
    "nested_mixed": lambda sparse: checkpointed(checkpointed(loss_of(sparse)), True),
    "of_script": lambda sparse: checkpointed(loss_of(torch.jit.script(sparse))),
    "of_export": lambda sparse: checkpointed(loss_of(exported(sparse).module())),
    "of_compiled": lambda sparse: checkpointed(compiled(loss_of(sparse))),
    "compiled": lambda sparse: compiled(checkpointed(loss_of(sparse))),
    "compiled_plainly": lambda sparse: compiled(checkpointed(loss_of(sparse)), backend="aot_eager"),
    "compiled_selective": lambda sparse: compiled(
        checkpointed(loss_of(sparse), context_fn=recomputing_everything)
    ),
    "budget_0": lambda sparse: compiled(loss_of(sparse), 0),
    "budget_0.05": lambda sparse: compiled(loss_of(sparse), 0.05),
    "budget_0.5": lambda sparse: compiled(loss_of(sparse), 0.5),
    "budget_of_export": lambda sparse: compiled(loss_of(exported(sparse).module()), 0.05),
    "inductor_budget_0": lambda sparse: compiled(loss_of(sparse), 0, "inductor"),
    "inductor": lambda sparse: compiled(checkpointed(loss_of(sparse)), backend="inductor"),
}


@pytest.mark.parametrize("way", WAYS)
def test_a_backward_pass_that_recomputes_has_its_forward_passes_rows(
    cluster: Cluster, table: str, sparse: Embeddings, way: str
) -> None:
    """Two forward passes with the same IDs are open, each at its own version."""
    torch.compiler.reset()
    rows, weights = [publish(cluster, table)[0]], [new_weight(), new_weight()]
    loss = WAYS[way](sparse)
    losses = [loss(weights[0])]
    rows.append(publish(cluster, table)[0])
    losses.append(loss(weights[1]))
    publish(cluster, table)
    lookups = sheaf.torch.metrics(cluster).outcomes["ok"]
    for own_rows, weight, own_loss in zip(rows, weights, losses, strict=True):
        own_loss.backward()
        torch.testing.assert_close(weight.grad, gradient_with(own_rows))
    assert sheaf.torch.metrics(cluster).outcomes["ok"] == lookups


@pytest.mark.parametrize("budget", [0.05, 0.5])
def test_a_model_can_be_trained_within_a_memory_budget(cluster: Cluster, table: str, budget: float) -> None:
    sparse = Embeddings(cluster, {"clicked": (table, "sum")}, deadline_ms=DEADLINE_MS, dims={table: DIM})

    def loss(weight: Tensor) -> Tensor:
        ids = torch.ones(300, dtype=torch.int64)
        return (sparse(ids, ids).embeddings["clicked"] * weight).sin().sum()

    torch.compiler.reset()
    publish(cluster, table)
    torch.testing.assert_close(compiled(loss, budget)(new_weight()), loss(new_weight()))


@pytest.mark.parametrize("reentrant", [False, True])
def test_each_lookup_of_a_region_keeps_its_own_rows_for_every_backward_pass(
    cluster: Cluster, table: str, sparse: Embeddings, reentrant: bool
) -> None:
    """A version arrives between them, the region catches a failure, and it overwrites what it was given."""
    rows = [publish(cluster, table)[0]]
    absent = Embeddings(cluster, features(late := table + "_late"), deadline_ms=DEADLINE_MS, dims={late: DIM})

    def loss(weight: Tensor) -> Tensor:
        first = sparse(*BATCH).embeddings
        first["clicked"].neg_().neg_().mul_(2)
        with pytest.raises(RuntimeError, match="unknown_table"):
            absent(*BATCH)
        if len(rows) == 1:
            rows.append(publish(cluster, table)[0])
        first["clicked"] = first["clicked"] / 2
        return score(first, weight) + score(sparse(*BATCH).embeddings, weight)

    weight = new_weight()
    total = checkpointed(loss, reentrant)(weight)
    publish(cluster, late)
    publish(cluster, table)
    for _ in range(2):
        total.backward(retain_graph=True)
    torch.testing.assert_close(weight.grad, 2 * (gradient_with(rows[0]) + gradient_with(rows[1])))


def test_a_region_that_asks_for_other_ids_the_second_time_fails(
    cluster: Cluster, table: str, sparse: Embeddings
) -> None:
    _, version = publish(cluster, table)
    batches = [(BATCH[0] + 1, BATCH[1]), BATCH]
    with set_checkpoint_early_stop(False):
        total = checkpointed(lambda weight: score(sparse(*batches.pop()).embeddings, weight))(new_weight())
    with pytest.raises(RuntimeError, match="makes other lookups"):
        total.backward()
    assert sparse(*OTHER_BATCH).version == version


def test_jobs_with_the_same_ids_each_keep_their_own_rows_in_whatever_order_they_begin(
    cluster: Cluster, table: str, sparse: Embeddings
) -> None:
    rows, turns = [publish(cluster, table)[0]], [(0, 1), (1, 0)]

    def job(turn: int, first_has_ended: threading.Event) -> Any:
        if turn:
            first_has_ended.wait(PATIENCE_S)
        found = sparse(*BATCH).embeddings
        if len(rows) == 1:
            rows.append(publish(cluster, table)[0])
        first_has_ended.set()
        return found

    def loss(weight: Tensor) -> Tensor:
        event = threading.Event()
        with ThreadPoolExecutor(2) as pool:
            one, other = pool.map(job, turns.pop(0), [event] * 2)
        return score(one, weight) + 2 * score(other, weight)

    total = checkpointed(loss)(weight := new_weight())
    publish(cluster, table)
    total.backward()
    torch.testing.assert_close(weight.grad, gradient_with(rows[0]) + 2 * gradient_with(rows[1]))


@contextlib.contextmanager
def through_a_queue(model: Any) -> Iterator[Any]:
    """One thread, of which nothing shows for whom it works."""
    asked, answered = queue.Queue[Any](), queue.Queue[Any]()

    def serve() -> None:
        for batch in iter(asked.get, None):
            answered.put(model(*batch))

    thread = threading.Thread(target=serve)
    thread.start()

    def ask(*batch: Tensor) -> Any:
        asked.put(batch)
        return answered.get(timeout=PATIENCE_S)

    try:
        yield ask
    finally:
        asked.put(None)
        thread.join()


@pytest.mark.parametrize("reentrant", [False, True])
def test_a_region_that_hands_its_lookup_over_in_another_way_fails_if_the_rows_have_changed(
    cluster: Cluster, table: str, sparse: Embeddings, reentrant: bool
) -> None:
    rows, weight = publish(cluster, table)[0], new_weight()
    with through_a_queue(sparse) as remote:
        remote(*OTHER_BATCH)
        loss = checkpointed(loss_of(remote), reentrant)
        loss(weight).backward()
        torch.testing.assert_close(weight.grad, gradient_with(rows))
        total = loss(weight)
        publish(cluster, table)
        with pytest.raises(RuntimeError, match="another thread looked up for a checkpointed region"):
            total.backward()


@contextlib.contextmanager
def through_a_thread_pool(model: Any) -> Iterator[Any]:
    with ThreadPool(1) as pool:
        yield lambda *batch: pool.apply(model, batch)


@contextlib.contextmanager
def through_a_callback(model: Any) -> Iterator[Any]:
    answered = queue.Queue[Any]()

    def ask(*batch: Tensor) -> Any:
        may_end = threading.Event()
        pool.submit(may_end.wait).add_done_callback(lambda _: answered.put(model(*batch)))
        may_end.set()
        return answered.get(timeout=PATIENCE_S)

    with ThreadPoolExecutor(1) as pool:
        yield ask


@contextlib.contextmanager
def through_an_early_submit(model: Any) -> Iterator[Any]:
    with ThreadPoolExecutor(1) as pool:
        yield lambda *batch: inspect.unwrap(ThreadPoolExecutor.submit)(pool, model, *batch).result()


@pytest.mark.parametrize(
    "way", ["checkpoint", "reentrant", "selective", "nested", "nested_mixed", "from_a_job"]
)
@pytest.mark.parametrize(
    "worker", [through_a_queue, through_a_thread_pool, through_a_callback, through_an_early_submit]
)
def test_so_it_does_if_the_worker_has_seen_the_batch_outside_a_region(
    cluster: Cluster, table: str, sparse: Embeddings, worker: Any, way: str
) -> None:
    """The worker returns tensors of its own, and with a weight of 0 the loss is the same for any rows."""
    rows, weight = publish(cluster, table)[0], torch.zeros(DIM, requires_grad=True)
    expected = torch.autograd.grad(score(local(rows, *BATCH), weight), weight)[0]
    checkpointed(torch.sum)(weight)
    with worker(lambda *batch: [{name: each + 0 for name, each in sparse(*batch)[0].items()}]) as remote:
        remote(*BATCH)
        loss = checkpointed(loss_of(in_a_pool(remote))) if way == "from_a_job" else WAYS[way](remote)
        loss(weight).backward()
        torch.testing.assert_close(weight.grad, expected)
        total = loss(weight)
        publish(cluster, table)
        with pytest.raises(RuntimeError, match="another thread looked up for a checkpointed region"):
            total.backward()


@pytest.mark.parametrize("way", ["checkpoint", "to_the_end", "selective", "nested"])
def test_a_thread_that_repeats_a_lookup_for_itself_neither_fails_a_region_nor_gets_its_rows(
    cluster: Cluster, table: str, sparse: Embeddings, way: str
) -> None:
    (rows, first), weight, versions = publish(cluster, table), new_weight(), []
    checkpointed(torch.sum)(weight)
    with through_a_queue(sparse) as health_check:
        health_check(*BATCH)

        def checked(*batch: Tensor) -> Any:
            versions.append(int(health_check(*batch).version))
            return sparse(*batch)

        total = WAYS[way](checked)(weight)
        second = publish(cluster, table)[1]
        total.backward()
    torch.testing.assert_close(weight.grad, gradient_with(rows))
    assert versions == [first, second]


class Recomputing(torch.autograd.Function):  # type: ignore[misc]
    """A checkpoint as other libraries write it."""

    @staticmethod
    def forward(context: Any, region: Loss, weight: Tensor) -> Tensor:
        context.region, context.weight = region, weight.detach().requires_grad_()
        return region(weight)

    @staticmethod
    def backward(context: Any, gradient: Tensor) -> tuple[None, Tensor]:
        with torch.enable_grad():
            return None, torch.autograd.grad(context.region(context.weight), context.weight, gradient)[0]


def test_a_backward_passs_job_in_a_pool_fails_as_that_would(
    cluster: Cluster, table: str, sparse: Embeddings
) -> None:
    publish(cluster, table)
    with ThreadPoolExecutor(1) as pool:
        total = Recomputing.apply(loss_of(lambda *batch: pool.submit(sparse, *batch).result()), new_weight())
        with pytest.raises(RuntimeError, match="a lookup in a backward pass"):
            total.backward()
        pool.submit(sparse, *BATCH).result()


@pytest.mark.parametrize("way", ["plain", "reentrant", "compiled", "compiled inside", "pool"])
def test_a_plain_client_fails_in_a_backward_pass_but_its_snapshot_does_not(
    cluster: Cluster, table: str, way: str
) -> None:
    def loss_with(reader: sheaf.Reader) -> Tensor:
        def fetch() -> Tensor:
            return torch.from_numpy(reader.lookup({table: [1]}, deadline_ms=DEADLINE_MS)[table].copy())

        def region(weight: Tensor) -> Tensor:
            return ((pool.submit(fetch).result() if way == "pool" else fetch()) * weight.sum()).sum()

        torch.compiler.reset()
        loss = checkpointed(
            torch.compile(region, backend="aot_eager") if way == "compiled inside" else region,
            way == "reentrant",
        )
        return (torch.compile(loss, backend="aot_eager") if way == "compiled" else loss)(weight)

    rows, version = publish(cluster, table)
    weight = new_weight()
    with sheaf.Client(cluster) as client, ThreadPoolExecutor(1) as pool:
        unsafe, safe = loss_with(client), loss_with(client.snapshot(version))
        publish(cluster, table)
        with pytest.raises(sheaf.InvalidArgumentError, match="a lookup in a backward pass"):
            unsafe.backward()
        safe.backward()
    torch.testing.assert_close(weight.grad, rows[1].sum().expand_as(weight))


@pytest.mark.parametrize("scripted", [False, True])
def test_any_other_lookup_in_a_backward_pass_fails_unless_it_names_its_version(
    cluster: Cluster, table: str, sparse: Embeddings, scripted: bool
) -> None:
    rows, version = publish(cluster, table)
    loss, weight = loss_of(torch.jit.script(sparse) if scripted else sparse), new_weight()
    total = Recomputing.apply(loss, weight)
    publish(cluster, table)
    with pytest.raises(RuntimeError, match="a lookup in a backward pass"):
        total.backward(retain_graph=True)
    with sheaf.torch.options(version=version):
        total.backward()
    torch.testing.assert_close(weight.grad, gradient_with(rows))
