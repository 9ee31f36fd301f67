"""Counts the lookups of a backward pass, without and with MUST_SAVE. Give it a cluster's folder."""

import sys
from typing import Any

import torch
from torch.utils.checkpoint import CheckpointPolicy, checkpoint

import sheaf.torch
from sheaf import _lookup_order

sheaf.publish(sys.argv[1], {"t": (torch.arange(5), torch.ones(5, 8))})
sparse = sheaf.torch.Embeddings(sys.argv[1], {"f": ("t", "sum")}, deadline_ms=20_000, dims={"t": 8})
ids = torch.ones(300, dtype=torch.int64)
chain = _lookup_order._chain_subgraphs


def tag(graph: Any, root: Any) -> None:
    for node in filter(_lookup_order._is_lookup, graph.nodes):
        for each in node, *node.users:
            each.meta["recompute"] = CheckpointPolicy.MUST_SAVE
    chain(graph, root)


def loss(weight: Any) -> Any:
    return (sparse(ids, ids).embeddings["f"] * weight).sin().sum()


def checkpointed(weight: Any) -> Any:
    return checkpoint(loss, weight, use_reentrant=False)


for step in chain, tag:
    _lookup_order._chain_subgraphs = step
    for budget, model in (1, loss), (0, loss), (1, checkpointed):
        torch.compiler.reset()
        with torch._functorch.config.patch(activation_memory_budget=budget):
            compiled = torch.compile(model, fullgraph=True, backend="aot_eager_decomp_partition")
            found = compiled(torch.ones(8, requires_grad=True))
        with torch.autograd.profiler.profile() as profile:
            found.backward()
        lookups = sum(event.name == "sheaf::lookup" for event in profile.function_events)
        print(step.__name__, budget, model.__name__, lookups)
